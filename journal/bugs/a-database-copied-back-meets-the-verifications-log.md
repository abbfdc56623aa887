# A database that is copied back meets the verification's log

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyDestroysNoFileThatItHides` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A verification replaced a hidden SQLite database and left a `-wal` of its own. The old database, copied back by hand, then seemed to have no tables.

**Cause.** The copy was intact, but SQLite read the other database's log with it. Nothing said to remove that.

**Fix.** The warning and the documents say so.

**Cost.** None.
