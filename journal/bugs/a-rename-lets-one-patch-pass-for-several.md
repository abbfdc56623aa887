# A rename lets one patch pass for several that were set aside

- **Class:** lost data
- **Status:** open
- **Found by:** a tester of the clients
- **Test:** `TestARenameDoesNotLetOneSwapStandForTwo` in `client`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a retry has set aside several swaps or appends to a file, and you rename that file, one of them made again counts for all. Make them all again before you rename it.

**How it showed.** Two swaps were set aside. The task made one again and renamed the file, in either order. It landed without the other.

**Cause.** A file that is renamed and patched is staged as its whole content, and any edit of the whole stands for what was set aside.

**Fix.** None has been tried. Such a change would have to carry a count of the patches that it was made from, in the journal too.

**Cost.** None.
