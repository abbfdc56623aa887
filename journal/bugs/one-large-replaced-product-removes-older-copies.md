# One large replaced product removes all older copies

- **Class:** lost data
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestALargeReplacedProductLeavesOlderCopiesTheirRoom` in `cmd/mews`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If the copy of a product that a verification replaced does not fit in `--layer-space`, all older copies of replaced files go with it, though they would fit. Only those of the last hour that are SQLite databases, or were being added to, stay. Give `--verify-with` for ignored data.

**How it showed.** With 50 MiB of room, one verification replaced a small JSON store, and the next a product of 30 MB. Both copies went, with 19 MB to spare.

**Cause.** `trimReplaced` does not count as free the room of what it has just [thinned or removed](copies-of-rebuilt-products-fill-the-disk.md).

**No fix has been tried.** It should measure each set of copies again after trimming it.
