# Git prints the stand-in for a file of over 16 MiB as its content

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestGitNeverPrintsAStandIn` and, expected to fail, `TestGitGivesTheSizeOfALargeFile` in `cmd/mews`
- **Format or protocol:** unchanged
- **Known issue:** For a file of over 16 MiB, the size in `git diff --stat` and the hash in a diff's `index` line are not the file's own. Use `ls -l` and `git hash-object`.

**How it showed.** `git show :big` printed 99 bytes and exited with 0, as did the like for the task's own commit, `ls-files -s` and `diff --binary`.

**Cause.** Only the snapshot's version was tested for size.

**Fix.** The object that is named is looked at in the miniature before git runs, and a stand-in is refused. So are `--binary`, `--text`, `blame` and `ls-files -s`, when
they would touch one. The `index` line and the sizes in `--stat` for such a file are still the stand-in's. True ones would need the whole file in
each miniature, and to refuse them would refuse every `git diff` of a task that has changed one.

**Cost.** `show` of a stash or the index runs git up to three more times for each operand. Not measured.
