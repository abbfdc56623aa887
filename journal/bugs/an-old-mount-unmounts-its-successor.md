# An old `mews mount` unmounts its successor

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNothingIsLeftWaitingForAMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `umount work`, a new `mews mount work` was unmounted by the old process as that ended. What was written there next went to
the bare directory.

**Cause.** A mount ended by unmounting its path, whatever was there.

**Fix.** Each mount has a source name of its own, and unmounts only if the table of mounts still has that at its path. Device numbers would not do,
since they are used again at once.

**Cost.** The table of mounts shows `mews:` and some letters, where it showed `mews`.
