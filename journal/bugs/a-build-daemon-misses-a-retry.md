# A build daemon misses a retry

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAProgramThatWatchesTheTreeIsNamedAfterARetry` and, expected to fail, `TestAWatcherThatNoRunHasStartedHoldsTheWorkUp` in `internal/access/repair`
- **Format or protocol:** unchanged
- **Known issue:** A build daemon that trusts inotify, and was started outside `mews run` or has dropped its environment, can pass `--verify` on the tree as it was before another's change. Have `--verify` use no daemon, as with `gradle --no-daemon`.

**How it showed.** By reading, and not with a real daemon: one that trusts inotify could pass `--verify` on the tree as it was before a retry.

**Cause.** The kernel sends no event when a file system says that a file has changed underneath.

**Fix.** After a retry in a run that verifies, mews looks for programs that this run or an earlier one has left with a watch on the mount. Nothing lands while one of them is alive, and the model is told to stop it. With no model, the run fails and keeps its work. The first try only warned the model, and believed one that went on. A watcher with no sign of a run cannot be told from the user's editor, which must not hold work up, so at most the model is told of it.

**Cost.** A turn to stop such a program, even if it is a development server that the tests do not use.
