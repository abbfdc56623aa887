# An old stamp comes back from a move that does not land, and the next task commits the failed task's product

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`, in its case of what the task has rewritten
- **Format or protocol:** unchanged

**How it showed.** An ignored stamp in a directory held the hash of a source. A task moved the directory, changed the source, made an ignored product elsewhere, rewrote the stamp, and failed.
The next task found the old source with its old stamp, took the failed task's product for fresh, and committed it.

**Cause.** [The fix for moves that do not land](a-move-that-does-not-land-loses-ignored-files.md) put the directory's ignored files back as the task had found them, while those elsewhere stayed as it had left them.

**Fix.** A file that the task has rewritten under the new path is not put back, unless it is a package's. A stamp that the task removed still is, and that entry's known issue says so.

**Cost.** An ignored file with data that the task moved and rewrote is missing from the next task, as it was before that fix. If the task is known to have failed, mews copies both versions, and warns.
