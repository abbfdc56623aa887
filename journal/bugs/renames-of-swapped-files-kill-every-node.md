# A few renames of swapped files kill every node

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestRenamesFetchOnlyAFewLargeFilesAtOnce` in `internal/service/commit`
- **Format or protocol:** unchanged

**How it showed.** Sixteen commits at once each moved a directory of 15 files of 15 MiB, with one swap in each. Within ten seconds every node had passed 3 GiB of memory.

**Cause.** A moved file counted as its list of chunks, but a patched one is fetched whole. So one request fetched 16 of them, and nothing bounded how many such requests ran.

**Fix.** Moved files are fetched 16 MiB at a time, counted at their full size, and stored before the next are fetched. A fetch with a file of over 64 KiB takes one of four turns on its node, of which an identity gets two.

**Cost.** A rename of many large files takes more round trips, even if none is patched, and may wait for a turn. Not measured.
