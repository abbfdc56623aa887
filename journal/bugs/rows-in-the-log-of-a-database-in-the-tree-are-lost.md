# Rows that are only in the log of a database in the tree are lost

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestRowsInTheLogOfADatabaseInTheTreeAreNotLost` in `cmd/mews`, two of whose cases are expected to fail
- **Format or protocol:** unchanged
- **Known issue:** Rows that a program left only in the ignored log (`-wal`) of an SQLite database in the tree are lost if a later task opens that database and never lands. They mostly last if that task simply fails, but not if its work is kept, meets a conflict or is aborted by hand, or if it leaves a new log, or moves or removes the database's directory. They may be too if the task that wrote them was verified twice, or committed by hand. mews mostly warns and keeps a copy of the log, but not if the task only meets a conflict at its commit. Close the database before the task ends, or ignore the database too.

**How it showed.** An app added a row to a database in the tree, and ended without closing it. The next task ran a `SELECT` and failed. The row was then gone, with no warning.
So it was after a failed verification that read the database, and after a verification that was run again, though that never opened it.

**Cause.** There are two. A reader takes the log into the database, and removes it. The layer keeps that removal, while the change to the database is discarded or taken back.
And a log whose writer also changed the tree counts as a stamp, so it is dropped unless the mount knows that all the work has landed.

**Fix.** A removed log is kept for the next task if the change that took it in can never land: the run has failed and discards its work, or a verification made that change and was taken back. The run [discards first](an-old-log-is-played-into-work-that-was-kept.md).
As any log, it still goes if another commit changes its database. The task whose verification took it in does without it until it ends.

For the rest, a log that is dropped as a stamp is copied, with a warning. So is an inherited one that has gone, if the run has failed or some of its work was taken back.
No copy is made if the run fails only after its mount has closed, under `mews mount`, if the log was begun again, or if the same task wrote it and took it in.

Two more fixes were weighed, and neither was built. To put the removed log back beside work that is kept would play it into a newer database if the work is resumed, since a log is not checked against a database that the task has changed.
And if a log were never a stamp, the rows of a task that failed would land with the next task that reads the database.

**Cost.** The copies take room, as other copies of databases do.
