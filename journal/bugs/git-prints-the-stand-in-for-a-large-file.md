# Git prints the stand-in for a file of over 16 MiB as its content

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestGitNeverPrintsAStandIn` and `TestGitGivesNoFalseSizeOrHashOfALargeFile` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git show :big` printed 99 bytes and exited with 0, as did the like for the task's own commit, `ls-files -s` and `diff --binary`.

**Cause.** Only the snapshot's version was tested for size.

**Fix.** The object that is named is looked at in the miniature before git runs, and a stand-in is refused. So are `--binary`, `--text`, `blame` and `ls-files -s`, when
they would touch one. That left the stand-in's size in `--stat` and its hash in diffs. True ones would need the whole file in
each miniature, and to refuse them would refuse every `git diff` of a task that has changed one. So they are left out of git's output: `--stat` says
only `Bin`, a patch has no `index` line, and `--raw` has zeros.

**Cost.** `show` of a stash or the index runs git up to three more times for each operand. Not measured. Beside a large file, a binary file of a stand-in's 99 bytes loses its size too.
