# An imported history shows in an ignored directory, which then cannot be removed

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fix
- **Test:** `TestAnImportedHistoryIsHiddenInAnIgnoredDirectory` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mv lib lib.bak; mkdir lib; mv lib.bak/* lib; rmdir lib.bak` failed, since the directory was not empty.

**Cause.** [A history goes with its directory to an ignored name](a-move-to-an-ignored-name-and-back-deletes-an-imported-history.md), and there it was a file like any other.

**Fix.** No listing shows it there either, and it is removed with its directory.

**Cost.** As in the tree, those commands remove the history without a word, since `*` does not move it.
