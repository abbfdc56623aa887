# `mews status` has no advice for a shard without a majority

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestStatusAdvisesOnAShardWithoutAMajority` in `internal/service/placement`
- **Format or protocol:** unchanged

**How it showed.** With two of three nodes emptied, two of six down, or `mews init` cut short after it had founded one node, status counted the unavailable shards and advised nothing. A second `mews init` said that none was needed.

**Cause.** The advice went node by node.

**Fix.** If it has nothing to say of any node, it looks for shards with too few replicas up. It names the nodes to bring back, or if none is away, says to restore a backup, or to found again a cluster that has never served. `mews init` points to it. With two of three nodes down it no longer offers a new node, which could not join.

**Cost.** None.
