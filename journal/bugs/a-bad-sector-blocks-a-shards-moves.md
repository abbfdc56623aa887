# A bad sector is not taken for damage, and blocks the moves of its shard

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestALeaderWithABadSectorHandsOverAndIsReplaced` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** One sector on a shard's leader answered EIO. The shard could not be moved or repaired, though two replicas were sound, and status gave no
advice.

**Cause.** Only a bad checksum counted as damage. The leader failed to read the snapshot, and tried again for ever.

**Fix.** A read of a table or a file of contents that fails with EIO three times is damage, and the leader hands over. If that stops a node as it starts, it
exits and keeps its store, since the disks of all nodes may fail together for a while.

**Cost.** A read of a bad sector takes 40 ms longer to fail.
