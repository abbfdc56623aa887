# Any user can drive a mount, and a commit from another network namespace goes round it

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAMountIsReachedThroughTheHomeAlone` in `cmd/mews`
- **Format or protocol:** A mount's socket is now in `$MEWS_HOME/mounted`, and its requests have changed. End a running mount before replacing `mews`: a new command does not see an old mount.

**How it showed.** Another user could make a mount retry, or stage ignored files, and could take its socket's name afterwards and so block the kept work. And `mews commit` in another container with the same home landed a half-written file.

**Cause.** The socket was abstract. So it had no permissions, belonged to one network namespace, and a failure to connect was taken to mean that there was no mount.

**Fix.** It is in a directory of the home that only its owner can enter. The mount keeps that locked, and a command goes on without the mount only if the lock is free.

**Cost.** `MEWS_HOME` must be on a file system that can hold a socket, for a mount.
