# A majority of nodes cannot find the system shard that they hold

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the developer who was fixing calls that outlive a confirmation
- **Test:** `TestANodeFindsTheSystemShardByItsOwnReplica`, and `TestALoneFounderThatHasGrownAtHomeStopsWhenItMeetsItsCluster` in `internal/node`, which failed in most runs
- **Format or protocol:** unchanged

**How it showed.** A lone founder grew to three nodes, and all stopped a moment later. The two new nodes came back without it. Every shard had a leader, and no transaction could begin.

**Cause.** Their saved maps still had the system shard on the founder alone. A node learned better only from that shard or from another node's map, and so asked only the founder.

**Fix.** A node whose call for the map fails takes the descriptor of its own replica of the system shard, if that is newer.

**Cost.** None.
