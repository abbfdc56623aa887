# `--verify` passes on the rows of a stale log

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyDoesNotPassOnAStaleLog`, `TestVerifyPartsNoLogFromItsDatabase` and `TestVerifyDoesNotWarnOfAnIndexThatItReplaces` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An app left a row in `dev.db-wal`. A task broke the app, and its verification, which ran the app and wanted a row, passed.
Another was told that it had replaced `dev.db-shm`, and to remove the `-wal`, though nothing was lost. DuckDB's `x.db.wal` was hidden alone, so a verification that wrote to `x.db` dropped the rows in it.

**Cause.** A stale log was shown if its database was fresh, since [to hide the log alone corrupts the database](verify-corrupts-a-database-whose-log-it-hides.md). That fix brought this bug.

**Fix.** An ignored database is hidden with its log if either is stale, unless `--verify-with` names it. So it makes no difference whether the app closed the database or was killed.
DuckDB's files are known as SQLite's are, which was tried with DuckDB 2.0. No warning is given for an `-shm` file.

**Cost.** More verifications go without a database, and need `--verify-with`. One that makes it again replaces it, and mews says where the copy is. Both were already so if the app had closed it.
A tester confirmed that: after `create table if not exists` in a verification, the next task found an empty `dev.db`, and the rows were only in the copy. The fix stays, since that is warned of, and the wrong pass was not.
