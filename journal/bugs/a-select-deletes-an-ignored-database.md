# A task that only reads an ignored database deletes it, and all beside it

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task ran a `SELECT` on `data/d.db`, and landed with a job still running. The next task had no `data/` at all. So it was if the task removed or renamed one file there.

**Cause.** Such a task's ignored files are not kept, but what it removed was dropped as a stamp is, with its whole ignored directory. SQLite removes its log as it closes.

**Fix.** Only what was removed goes. And unless it is empty, it stays if it was only moved, or if the task has also written in its ignored directory or in a file of like name.
To drop a log and bring back the database from before it took that in would lose the rows in it.

**Cost.** [A stamp that is not empty](a-removed-stamp-comes-back-after-a-landed-run.md) comes back in those cases. A file that the task copied elsewhere and then removed still goes, and the copy is not kept, as mews warns.
