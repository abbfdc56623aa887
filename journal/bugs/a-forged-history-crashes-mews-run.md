# A forged history crashes every `mews run` that uses git

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAForgedHistoryIsPassedOver` in `internal/access/git/past`
- **Format or protocol:** unchanged

**How it showed.** A pack whose commit was a delta on itself overflowed the stack of the process that serves the mount. A listing of empty entries
exhausted its memory.

**Cause.** Both were decoded in that process, with no bound that followed from the archive's size.

**Fix.** Packs and their indexes are read only by the real git, in a child with a limit on each allocation; it too would follow the ring for ever. The
header, the listing and the commits that a view rewrites are bounded by the archive's size, and the number of entries is checked before any is
decoded. The header's lists of paths are single strings: as slices, a header of empty ones took many times its size. The test has a case for each bound, which fails with just that one taken out.

**Cost.** One child process for the first look at an imported commit, and two to look up an abbreviated hash. Git in a miniature cannot allocate over
1 GiB at once. Not measured.
