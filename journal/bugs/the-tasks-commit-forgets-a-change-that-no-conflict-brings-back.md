# The task's commit forgets a change that no conflict will bring back

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheTasksCommitsKeepWhatMeetsNoConflict` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task appended a line and committed. Somebody else appended too. `git reset --hard` then took the line away. So too a committed
fix was lost if the shell had put the old file back before another's edit.

**Cause.** The commits forgot each path that had changed in the snapshot, and counted on a conflict to have the change made again. Appends and swaps
have none, and a change that has left the work tree is not set aside.

**Fix.** Appends and swaps are applied again to the new version, in the index and in each commit. Any other version that is let go of is kept until
the task ends, is in the archive for as long as the work tree lacks its change, and is named at the end.

**Cost.** Those versions stay in memory. A change that is made again in other words leaves an archive and a line about it. Time was not measured.
