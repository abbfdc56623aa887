# A `mews` or git command that gets no answer does not stop a run from landing

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommandThatGetsNoAnswerRefusesTheCommit` and `TestGitAnswersAfterALongPause` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** In an outage, `mews grep -l Old | xargs sed -i ...` changed nothing, and half a rename landed with exit 0. After a pause longer than the retention, `git show HEAD:f | cat >copy` landed an empty copy.

**Cause.** Only the mount's own requests and git's tainted the transaction, and git's only for two kinds of error. Git's past was read at the snapshot without renewing that first.

**Fix.** One list says which errors are trouble of mews's own (`mount.IsTrouble`). Any command that reads or changes the tree, and fails so while its transaction is mounted, writes the taint to the journal itself. So does one that a retry has cut short, and git when it has no room for its own files. A git request renews the snapshot if that is due.

**Cost.** After such a failure the work must be accepted with `mews drop`, even if the script tried again and succeeded.
