# A `stat` clears a conflict over a removal under a directory

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAStatDoesNotShowWhatHasGoneFromUnderADirectory` in `client`
- **Format or protocol:** unchanged

**How it showed.** A transaction renamed a directory, another removed a file deep in it, and the snapshot expired. After the retry, `mews stat` of the
directory let the rename through, and nothing had shown the removal.

**Cause.** A comparison can name only the directory, and any view of that path counted.

**Fix.** Such a conflict takes the whole subtree, as from `ls -R`, or the diff.

**Cost.** None.
