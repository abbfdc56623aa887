# A full disk stays full after its shards have moved away

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the operator's commands
- **Test:** `TestALowDiskGetsBackTheSpaceOfReplicasThatHaveLeft` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** Three disks of 300 MB were full, and three nodes were added, as `mews status` advised. Half of the shards moved away, but the old disks stayed full, and writes were still refused five minutes later.

**Cause.** To remove a replica only marks its keys as deleted. The node compacted only the replicas that it still had, and no writes came to make the store compact by itself.

**Fix.** A node remembers the keys of the replicas that it has removed, and compacts them once its disk is low, or has under 6 GiB beyond its reserve.

**Cost.** A flush and a few compactions for each replica that leaves such a disk. The list is in memory only; after a restart, a low disk's first pass over its remaining replicas gave the space back, as it did before.
Files of contents that are shared with replicas that stay are rewritten eagerly only while the disk is low, so some of the space returns only when it is needed.
