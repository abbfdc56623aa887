# A stale log undoes another's commit to a database in the tree

- **Class:** lost data
- **Status:** fixed
- **Found by:** a developer, after [the same in a verification](verify-plays-a-stale-log-into-a-database-in-the-tree.md)
- **Test:** `TestALogDoesNotOutlastItsDatabaseInTheTree` in `cmd/mews`
- **Format or protocol:** an entry in a layer's index may have the hash of a database. A log in an older index has none, and is not checked until a task has opened it

**How it showed.** An app left an ignored `-wal` beside an SQLite database in the tree, and someone else then committed rows to that database. The next task ran a `SELECT`.
SQLite applied the old log, and the commit erased the new rows. So it did after a retry in the same mount. DuckDB refused to open its database.

**Cause.** Nothing tied a log in the layer to the state of the database that it was written for.

**Fix.** The layer keeps the hash of that database with the log. A log whose database has another hash goes when a program comes upon it, or at the retry that brings the change.
mews warns, and keeps it among the copies of replaced files. What the task itself does to the database removes no log, as on any disk.

**Cost.** Rows that were only in the log are then only in its copy, and need the older version of the database. A task that comes upon such a log, if only by listing its directory, relies on the database, and so meets a conflict if another commit changes that.
The logs of databases other than SQLite and DuckDB are not known as such.
