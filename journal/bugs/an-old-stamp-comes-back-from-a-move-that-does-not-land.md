# An old stamp comes back from a move that does not land, and the next task commits the failed task's product

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`, in its cases of what the task has rewritten, emptied or removed
- **Format or protocol:** unchanged

**How it showed.** An ignored stamp in a directory held the hash of a source. A task moved the directory, changed the source, made an ignored product elsewhere, rewrote the stamp, and failed.
The next task found the old source with its old stamp, took the failed task's product for fresh, and committed it.

**Cause.** [The fix for moves that do not land](a-move-that-does-not-land-loses-ignored-files.md) put the directory's ignored files back as the task had found them, while those elsewhere stayed as it had left them.

**Fix.** Only what the task has left as it was is put back, wherever its moves have taken that.

**Failed try.** The first fix left out each file that had other content under the new path. It missed a stamp that was emptied, was a link, was among packages or had moved twice,
and it [brought back half a directory](half-an-ignored-directory-comes-back-from-a-move.md).

**Cost.** An ignored file with data that the task moved and changed is missing from the next task, as it was before the fix for moves. If the task is known to have failed, mews copies both versions, and warns.
