# Resumed work that reuses a moved directory's name loses its ignored files

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestResumedWorkLosesNoIgnoredFileOfADirectoryThatItDoesNotLookAt` and three cases of `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task did `mv app old; mv next app`, met a conflict, and was resumed in a second mount that never looked at `app`. It landed, and `app/.env` was gone.

**Cause.** [A fix for old stamps](an-old-stamp-comes-back-from-a-move-that-does-not-land.md) has resumed work decide again what comes back from a move. It took a path with no node for absent, where it only had not been looked up.

**Fix.** The transaction's changes say whether the old path is in use, and a directory that this mount has not looked at is unchanged.
With that, a move there and back no longer warns, and hard links between two moved directories stay linked.

**Cost.** If a failed task has moved a directory onto the old name of its parent, as by `mv app t; mv t app; mv app/sub x`, the inner one's ignored files are only copied, as when a directory is made again.
