# A node cannot start while `/dev/shm` is full

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestANodeDoesWithoutAWitnessThatItCannotWrite` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** After a reboot, with `/dev/shm` full, the node exited at each start.

**Cause.** A failure to open or write the count of synced writes was fatal, though the count only saves time.

**Fix.** The node removes the count, warns, and goes on. It still stops if an old count cannot be removed, since that could later vouch for an old disk.

**Cost.** Its next restart waits for its peers, as after a reboot.
