# A database that a verification rebuilds with no table comes back as it was

- **Class:** wrong answer
- **Status:** open
- **Found by:** a developer, as the cost of [an earlier fix](an-empty-product-is-swapped-for-the-stale-one.md)
- **Test:** `TestADatabaseThatAVerificationLeavesEmptyStaysEmpty` in `cmd/mews`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a verification makes a stale, ignored SQLite database again and writes nothing to it, not even a table, the next task finds the old one. No verification does. Remove it in the task.

**How it showed.** A task emptied a schema, and its verification ran `rm -f x.db; sqlite3 x.db < schema.sql`. The next task found the old tables.

**Cause.** A database that was only opened [gives way to the old one](verify-destroys-an-ignored-database-that-it-hides.md).

**No fix is possible while that holds.** The old file is hidden, so `rm -f` finds nothing, and what is left are the requests of a `SELECT` that finds no database.
To keep the empty file was how it first worked, and a query then cost the next task its data, which is worse.

That was checked by tracing `rm` and `sqlite3`. `rm -f` does call `unlink`, but the kernel fails it at the lookup, which it also caches, so the mount sees no more than it does of `test -e`.
After that, `DROP TABLE IF EXISTS` and a `SELECT` both make the file with the same flags, and write nothing. Given no statement at all, `sqlite3` does not even make it. No change of code was tried, since there is nothing to tell them apart by.
