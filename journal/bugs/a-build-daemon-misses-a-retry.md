# A build daemon misses a retry

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAProgramThatWatchesTheTreeIsNamedAfterARetry`, `TestAWatcherThatNoRunHasStartedHoldsTheWorkUp` and `TestAWatcherMissesWhatIsTakenBack` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** By reading, and not with a real daemon: one that trusts inotify could pass `--verify` on the tree as it was before a retry.

**Cause.** The kernel sends no event when a file system says that a file has changed underneath. That goes for a retry, for `mews put` and the like, and for what a verification wrote and mews took back.

**Fix.** After any of those in a run that verifies, mews looks for programs with a watch on the mount, whoever started them. Nothing lands while one of them is alive, and the model is told to stop it. With no model, the run fails and keeps its work. Only the harness and its helpers are spared. The first try only warned the model, and believed one that went on. The second passed over a watcher with no sign of a run, which may be the user's editor.

**Cost.** A turn to stop such a program, even if it is a development server that the tests do not use. An editor that has a run's mount open holds the work up, unless `--server` names it.
