# An ignored file that a failed task has edited is dropped as a stamp

- **Class:** lost data
- **Status:** open
- **Found by:** the author of a fix, while testing it
- **Test:** `TestAnIgnoredFileOutlastsAFailedTaskThatAppendedToIt` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task changes the tree, edits an ignored file that an earlier task left, and then fails, that file can be dropped as a stamp, with all that it held before, and with no warning or copy. That happens even if the task had run `mews commit`. Packages and settings are spared. Keep what you cannot make again outside the mount.

**How it showed.** After `echo 2 > f; echo more >> notes.o; exit 3`, the next task had no `notes.o`.

**Cause.** [A stamp must not outlast work that did not land](a-stamp-outlives-work-that-did-not-land.md), and a file that was written after a change to the tree may be one. The layer keeps only its last content, so it drops the file.

**Not tried.** The layer could go back to the file's earlier content, if it kept that until the work had landed. It was found too late to test such a change.
