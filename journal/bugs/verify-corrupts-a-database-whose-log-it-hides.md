# `--verify` corrupts a database whose log it hides

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyPartsNoLogFromItsDatabase` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An app was killed, and left `dev.db-wal`. A task edited the app, so that log was hidden as stale, though `dev.db` was not. The verification added rows, the old log came back, and SQLite found the database malformed.

**Cause.** A log was judged apart from its database, and came back whatever had become of that.

**Fix.** A file that has the name and the header of an SQLite log is hidden exactly when its database is, or its directory, [if that database is ignored too](verify-plays-a-stale-log-into-a-database-in-the-tree.md). If the verification replaces the hidden database, the log does not come back, and is among the copies.

**Cost.** At first a verification [saw the rows in a stale log](verify-passes-on-the-rows-of-a-stale-log.md) if the database itself was not stale. Now it goes without both.
The logs of databases other than SQLite and DuckDB are not known as such.
