# Pending appends from many nodes exhaust a replica's memory

- **Class:** crash or hang
- **Status:** open
- **Found by:** a tester of security
- **Test:** `TestAShardBoundsThePatchesOfItsIntents` in `internal/state/shard` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** One identity that sends slow commits with millions of appends through many nodes to one shard can make its replicas use about 250 MB more for each such node, beyond their cache plus 1 GiB. Nothing is lost. Revoke its token, and restart any node that was killed.

**How it showed.** Through nine nodes, a narrow token took one replica past 2.3 GiB. After the revocation and a restart the cluster was well.

**Cause.** Intents stay in memory with their patches. Each node bounds the commits that it coordinates, but a shard holds those of all nodes.

**Considered, and not built.** The leader could refuse a large prepare while other attempts' intents weigh much, but prepares that are on their way would all pass that check.
A refusal in the shard itself has no such gap, but changes what a replica answers to a command, and so needs a new version of the protocol. Neither bounds the sum over one node's shards.
The test shows only that a shard takes two million patches; a fix in the leader would need another.
