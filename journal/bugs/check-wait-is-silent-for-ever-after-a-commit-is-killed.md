# `mews check --wait` is silent for ever after a commit is killed

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAWaitingCheckGivesUpOnACommitThatNeverEnds` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** While it waited, a `mews commit` was killed before its request arrived, and a rival changed the file. It never ended.

**Cause.** It came with the fix that has a check say `unknown` once a commit has been sent. The waiter took it that a live process would finish that commit.

**Fix.** If the next check, ten seconds on, says `unknown` too, it exits with that.

**Cost.** It may say `unknown` of a live commit that takes so long.
