# One large replaced product removes all older copies

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestALargeReplacedProductLeavesOlderCopiesTheirRoom` and `TestWhichCopiesOfReplacedFilesStay` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With 50 MiB of room, one verification replaced a small JSON store, and the next a product of 30 MB. Both copies went, with 19 MB to spare.

**Cause.** `trimReplaced` did not count as free the room of what it had just [thinned or removed](copies-of-rebuilt-products-fill-the-disk.md).

**Fix.** Only what stays takes room. And a set of copies that is over an hour old first loses its products, as a newer one does, so a database in it stays if that alone fits.

**Cost.** None. The products of one verification still stay or go together.
