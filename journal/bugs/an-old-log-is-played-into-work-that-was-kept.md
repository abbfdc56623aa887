# An old log is played into work that was kept

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestAnOldLogIsNotShownBesideWorkThatTookItIn` and `TestKeptWorkHasTheLogThatItLeft` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An SQLite database in the tree had an ignored log. A task took that in, added a row, and failed, and mews had a signal as the mount closed, so it kept the work.
When that was mounted again the old log was back, and was played into the newer database. That landed without the row, or corrupt, with no warning.

**Cause.** There are two. The mount [put the log back](rows-in-the-log-of-a-database-in-the-tree-are-lost.md) because the work was about to be discarded, but the run decided that again afterwards.
A crash or a failed discard would have done the same. And a run that is cut short leaves its layer as it found it, with the log, while a log was never checked against a database that the task had changed.

**Fix.** The mount itself discards the work, and puts the log back only if that has succeeded.
And if work that comes from before the mount has changed a database, an inherited log is shown only if it was written for that database as it now is.

**Cost.** A signal that comes after the command has failed no longer keeps the work, if a log is put back. A log that is not shown is copied, with a warning.
If that work is then aborted, only the copy has its rows.

No test covers that check where a resumed agent takes the work over: the one that was tried passed without it.
