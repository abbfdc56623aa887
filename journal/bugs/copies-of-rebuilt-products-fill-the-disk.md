# Copies of the products that `--verify` rebuilds fill the disk

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestReplacedProductsDoNotExceedTheirRoom`, `TestWhichCopiesOfReplacedFilesStay` and `TestACopyOfAReplacedProductKeepsItsHoles` in `cmd/mews`
- **Format or protocol:** each set of copies has a file named `products`. A set without one is trimmed as before.

**How it showed.** `--verify make` rebuilt 30 MB each time, with a home on a disk of 200 MB. The seventh task and all after it failed for lack of space. A sparse product was copied in full.

**Cause.** All [copies of replaced files](verify-destroys-an-ignored-database-that-it-hides.md) stayed for an hour, whatever their size.

**Fix.** Only the copy of an SQLite database, or of a file that the command meant to add to, has that hour. The others go, oldest first, once they exceed what the layers leave of `--layer-space`, or a quarter of the disk's free space. Copies keep their holes.

**Cost.** Where room is short, the copy of other data that a verification has replaced outright may go as soon as the task ends.
