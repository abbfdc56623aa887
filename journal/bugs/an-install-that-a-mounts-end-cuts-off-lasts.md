# An install that the end of a mount cuts off lasts, and later tasks take it for whole

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAnInstallThatIsCutOffDoesNotLast` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `test -d node_modules || install` was between two packages when `mews mount` was stopped or aborted, or when the run that had it
in the background ended. The next task found `node_modules`, and skipped the install.

**Cause.** A layer was left as it had been only if a signal had ended a run's command.

**Fix.** A mount that ends without having judged its jobs, as a commit does, looks for them by [the same rule](a-detached-job-is-taken-for-a-daemon.md).
If there is one, it saves no layer, and says so. That [missed three cases](an-install-that-is-cut-off-lasts-if-it-takes-input-or-the-run-succeeds.md) at first.

**Cost.** Such a task's products and packages are made again, even if its job had nothing to do with them. Not measured.
