# A first `export --git` that is killed cannot be run again

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnExportMendsWhatACrashLeft` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** Killed while it made the repository, it left half of one, which every later export refused.

**Cause.** Only an empty directory counted as not yet made.

**Fix.** A marker is in the directory until the repository is whole and on disk. While it is there, the next export adds what is missing, and removes
nothing.

**Cost.** None that was measured.
