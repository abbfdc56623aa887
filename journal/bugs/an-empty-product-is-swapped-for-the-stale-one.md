# A product that a verification rightly leaves empty is swapped for the stale one

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyPassesOnASoundTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A rule opened its output for reading and writing, cut it short, and had nothing to write. After the verification the old content was back beside a fresh stamp, so the next task's `make` did nothing, and used it.

**Cause.** [Any file that was so opened and stayed empty](verify-destroys-an-ignored-database-that-it-hides.md) was taken for a database that had only been looked at.

**Fix.** That goes only for a file that was an SQLite database. Any other is replaced, and kept as a copy. To watch for the cut would have missed `rm -f out` before the open, which the mount does not see while `out` is hidden.

**Cost.** Another kind of database that was only opened has to be copied back by hand. A build that means to replace an SQLite database by one that it never writes, not even a table, [gets the old one back](a-database-that-is-rebuilt-empty-comes-back.md).
