# A directory that was copied after a run with only one sync is not known to be old

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestACopyFromARunWithOneSyncIsKnownToBeOld` and `TestACrashBeforeARunsFirstSyncIsCountedCastsNoDoubt` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** A node failed to start, or ran while its peers were down, and its directory was then copied. It ran again and committed, and the copy was put back on the same machine.
A single node served the old tree without a word. In a cluster that had also lost a node, the shard served the past.

**Cause.** A crash can fall between a run's first sync and the machine's count of it. So a store whose last run had synced only once was never held to that count, whichever run it named.

**Fix.** A store is excused only if the count names one of its own earlier runs, and [no more syncs than it has of that](the-count-on-the-systems-disk-stops-sound-nodes.md).

**Cost.** None.
