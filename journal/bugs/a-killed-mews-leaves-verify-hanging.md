# A killed mews leaves `--verify` hanging in the dead mount

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNothingIsLeftWaitingForAMount` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `kill -9` of a mews that ran as root, the verifying command waited for ever at its next access.

**Cause.** go-fuse opens `/dev/fuse` without close-on-exec when it mounts directly. Every child but the main command inherited it, so the kernel still
took the mount for alive.

**Fix.** The descriptor is marked close-on-exec as soon as the mount is made.

**Cost.** None.
