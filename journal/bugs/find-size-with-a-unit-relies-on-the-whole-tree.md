# `find -size` with a unit relies on the whole tree

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestFindUnderstandsArgumentsThatItHasOverwritten` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `find -name '*.go' -size -10k` warned that it was not understood, and conflicted with any new file. So did `-printf '%p\0'`.

**Cause.** GNU find writes NULs into its own arguments before the mount reads them, which splits them.

**Fix.** The empty word after a size is passed over, and the pieces of a format are joined.

**Cost.** None that was measured.
