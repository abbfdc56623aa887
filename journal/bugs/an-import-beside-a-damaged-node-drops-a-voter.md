# An import beside a damaged node drops a voter

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester who tried to break the fix for splits beside damage
- **Test:** `TestNewShardsAreNeverSpreadOverFewerNodes` in `internal/service/placement`
- **Format or protocol:** unchanged

**How it showed.** Of three nodes, one had a flipped bit and another a new disk. An import cut the tree, and the new shards stopped for good, with files in them that had been committed long before.

**Cause.** A cut deals its new shards out at once, unless a node is down. It passed the damaged node over, named only two, and so had the leader remove the third voter.
One of the two that were left was on the emptied disk. With all three nodes damaged it named none, and the call panicked.

**Fix.** A cut deals nothing out while any node is damaged, and never gives a shard fewer nodes than it has. The steward balances those shards later.

**Cost.** An import beside a damaged node begins with its shards on the nodes of the shard that they were cut from.
