# An old stamp comes back from a move that does not land, and the next task commits the failed task's product

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`, in its cases of what the task has rewritten, emptied or removed, and `TestAStampThatResumedWorkRewroteDoesNotComeBackFromItsMove`
- **Format or protocol:** unchanged

**How it showed.** An ignored stamp in a directory held the hash of a source. A task moved the directory, changed the source, made an ignored product elsewhere, rewrote the stamp, and failed.
The next task found the old source with its old stamp, took the failed task's product for fresh, and committed it.

**Cause.** [The fix for moves that do not land](a-move-that-does-not-land-loses-ignored-files.md) put the directory's ignored files back as the task had found them, while those elsewhere stayed as it had left them.

**Fix.** The ignored files are put back only if the task has left all that it moved as it was. Otherwise only the unchanged settings and databases are. A mount that resumes the work decides that again.

**Failed tries.** The first fix left out each file that had other content under the new path. It missed a stamp that was emptied, was a link, was among packages or had moved twice,
and it [brought back half a directory](half-an-ignored-directory-comes-back-from-a-move.md). The second went by sizes and times, and so missed a stamp that was given its old time.
The third brought back an edited `.env`, a stamp that the task had not seen because it had first edited the ignore rules, and one that resumed work had rewritten.
Testers of those fixes found each.

**Cost.** Once the task has changed one of them, the other ignored files that it moved are missing from the next task too, as they were before the fix for moves. If the task is known to have failed, mews copies them, and warns.
