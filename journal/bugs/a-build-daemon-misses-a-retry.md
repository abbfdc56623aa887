# A build daemon misses a retry

- **Class:** wrong answer
- **Status:** fixed
- **Test:** `TestAProgramThatWatchesTheTreeIsNamedAfterARetry` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** By reading, and not with a real daemon: one that trusts inotify could pass `--verify` on the tree as it was before a retry.

**Cause.** The kernel sends no event when a file system says that a file has changed underneath.

**Fix.** After a retry in a run that verifies, mews looks for programs that calls have left running with a watch on the mount. Nothing lands until the model has been told to stop them. With no model, the run fails and keeps its work.

**Cost.** A turn, if the conflict was the verifying command's alone. A model that ignores the warning is believed.
