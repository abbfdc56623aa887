# `--verify` passes on the rows of a stale log

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestVerifyDoesNotPassOnAStaleLog` in `cmd/mews`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A verification sees the rows in a stale SQLite `-wal` if its ignored database is not stale, so it can pass on what the old code wrote. Have it make its database afresh. It may also warn that it replaced the `-shm` file alone; nothing is lost then, so do not remove the `-wal`.

**How it showed.** An app left a row in `dev.db-wal`. A task broke the app, and its verification, which ran the app and wanted a row, passed.

**Cause.** `joinLogs` shows a stale log if its database is fresh, since [to hide the log alone corrupts the database](verify-corrupts-a-database-whose-log-it-hides.md). That fix brought this bug, and stays because the old one was worse.
The `-shm` file is still judged alone, hence the needless warning, which has no test.

**No fix has been tried.** To hide the database with its stale log would close this. But a verification that writes to the database would then replace it, leaving the data only among the copies, so that needs testing with real applications first.
