# Many swapped files stop backups, and their own removal

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestLargeSwappedFilesAreListedAFewAtATimeAndCanBeMoved` in `internal/service/commit`
- **Format or protocol:** unchanged; a page of a listing may be shorter

**How it showed.** A token made 150 files, each of 32,000 chunks of one byte, and swapped a byte in each. From then on every backup timed out, and so did the removal of their directory.

**Cause.** A listing with hashes assembles each patched file, and its page ended only at a number of items or bytes of reply. A removal asked for the hashes too, and did not use them.

**Fix.** A page also ends once it has assembled 64 MiB, or spent half a second on that. A removal lists only names and kinds. The test reaches the bound on bytes; the bound on time was checked only with the files that first showed it.

**Cost.** Such files still slow a backup down, until they are removed.
