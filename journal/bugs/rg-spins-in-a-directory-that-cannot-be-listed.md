# `rg` spins for ever in a directory that cannot be listed

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNothingIsLeftWaitingForAMount` and `TestRunWithANarrowToken` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** ripgrep 13 printed one error without end: in a directory that a retry had removed, after the snapshot had expired, and where the
token may not list.

**Cause.** It reads on after an error until it is given the end, and each read failed afresh.

**Fix.** Whatever the error, the read after it gives the end. The one after that tries again.

**Cost.** The kernel does not pass on a rewind to where a directory already is. So a program that rewinds straight after the error is given the end
once.
