# The system shard has a leader that nobody can find

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a test that failed now and then
- **Test:** `TestALoneFounderThatHasGrownAtHomeStopsWhenItMeetsItsCluster` in `internal/node`. It depends on a race: without the fix, and without the race detector, it failed in most runs
- **Format or protocol:** unchanged

**How it showed.** A cluster grew from one node to three, and all were stopped a moment later. The two new nodes came back without the founder, and elected a leader of every shard. Nothing was served.

**Cause.** Their maps still had the founder as the system shard's only voter. The shard's leader publishes its voters by a command to that same shard, and sent it by the map, to the founder.

**Fix.** That leader first puts its own descriptor in its node's map, as an answer from a peer would. The other nodes get it from there.

**Cost.** None.
