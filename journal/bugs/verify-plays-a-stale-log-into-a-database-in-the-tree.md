# `--verify` plays a stale log into a database in the tree

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyHidesTheStaleLogOfADatabaseInTheTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An app left an ignored `-wal` beside an SQLite database in the tree, and someone else then committed rows to that database.
A task that edited only the README ran a `SELECT` as its verification. SQLite applied the old log, and the commit erased the new rows.

**Cause.** [A log was shown whenever its database was](verify-corrupts-a-database-whose-log-it-hides.md), and a database in the tree always is.

**Fix.** That holds only for an ignored database. The log of any other is hidden if it is stale, like any ignored file.

**Cost.** Such a log comes back for the rest of the task, whatever the verification did to the database. [A later task goes without it](a-stale-log-undoes-a-commit-to-a-database-in-the-tree.md) if that has changed.
