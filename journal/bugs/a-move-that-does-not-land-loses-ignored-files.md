# A task that moves a directory, and does not land, loses the ignored files in it

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`; `TestWhatATaskWritesInAMovedDirectoryOutlastsAConflict` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task moves a directory of the tree and does not land, the next task has that directory's ignored files as they were before, without that task's new ones. But if the task changed or could not see any that it moved, all are gone except the unchanged `.env` files and databases outside ignored directories. Those can go too if it used `mews mv`, made the directory again, had committed earlier, or was resumed. After a move to an ignored name, all stay under that name. mews warns, and keeps copies of all but packages, if the command or its verification failed, but not after `mews abort`, or a conflict at the last commit of a plain run. Nor do ignored files follow a move whose task was stopped by a signal, and then resumed.

**How it showed.** After `mv app web; exit 1`, the next task's `app` had lost `.env`, `dev.db` and `node_modules`, with no warning and no copy.

**Cause.** The layer is saved by the paths that the task's work has, whether or not that lands. What stayed ignored is under `web`, which the tree lacks.
What no rule matched at its new path was staged, and went with the transaction.

**Fix.** The layer also keeps what it had at the old path of each moved directory, until it is told that the work has landed. The tree has only one of the two paths, and so decides which is shown.
If the task is known to have failed when its mount closes, it copies what that does not bring back, and warns.
At first it missed the moves of a task that had been discarded to put a database's log back; a case of `TestRowsInTheLogOfADatabaseInTheTreeAreNotLost` has that.

It puts nothing back where the task has made the directory again, since resumed work would find the old files in its new directory. Nor does it after a commit, which an old stamp could contradict.
If the task has changed what it moved, [little is put back](an-old-stamp-comes-back-from-a-move-that-does-not-land.md).
To carry the task's own changes back was not written. A plain run commits after it has saved the layer, and by then the files that the move staged are in the transaction alone.

**Cost.** A move that lands writes the layer's index twice. If it lands only when the work is resumed, the old files stay in the layer, unseen unless the tree gains that directory again.
Files that are put back have new inode numbers, so they are parted from hard links outside the directory. The end of a failed task waits for the copies. None of this was measured.
