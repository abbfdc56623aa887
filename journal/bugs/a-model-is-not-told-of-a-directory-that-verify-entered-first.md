# A model is not told that a directory has gone, if `--verify` entered it first

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestScripts/nor-is-a-directory-that-verify-entered-first` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** After a failed verification, the model ran `test -d d && ...`. Another agent removed `d`, and the work landed with no notice.

**Cause.** The kernel keeps a directory between calls, so only the verifying command was credited with it, and the conflict was cleared as that
command's alone.

**Fix.** Once the model has made a call after the verifying command has run, a conflict over a directory that any program has found is put before it.
Until then, and for a program with no hooks, the command is just run again.

**Cost.** At worst one turn, when a directory that only the tests used goes.
