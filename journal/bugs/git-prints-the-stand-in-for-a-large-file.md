# Git prints the stand-in for a file of over 16 MiB as its content

- **Class:** wrong answer
- **Status:** fixed
- **Test:** `TestGitNeverPrintsAStandIn` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git show :big` printed 99 bytes and exited with 0, as did the like for the task's own commit, `ls-files -s` and `diff --binary`.

**Cause.** Only the snapshot's version was tested for size.

**Fix.** The object that is named is looked at in the miniature before git runs, and a stand-in is refused. So are `--binary`, and `ls-files -s`, when
they would touch one. The `index` line and the sizes in `--stat` for such a file are still the stand-in's.

**Cost.** `show` of a stash or the index runs git up to three more times for each operand. Not measured.
