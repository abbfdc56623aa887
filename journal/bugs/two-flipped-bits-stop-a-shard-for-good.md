# Two flipped bits, in different shards on different nodes, stop a shard for good

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestDamageOnTwoNodesCostsNoGoodCopy` and `TestAnOnlyReplicaIsNeverSetAside` in `internal/node`; `TestAReplicaThatCannotApplyStillMakesAMajority` and `TestAReplicaThatCannotLoadStillMakesAMajority` in `internal/replication`
- **Format or protocol:** Peers' descriptions and `mews status` have new fields. Until all nodes that share its shards run this version, a damaged node keeps its store. A node with a shard's only replica keeps a small file, `only-copy`, in its directory.

**How it showed.** Node A met a bad bit in one shard, and set its whole store aside. To refill A, node B read another shard, met a bad bit of its own, and did
the same. That shard had had two sound copies, and never served again. On a single node, one bit in one file took all files away.

**Cause.** Any damage stopped the node and cost its whole store, whatever its shards needed.

**Fix.** Damage now stops only the work that meets it. A read fails, and goes to another replica. A leader that cannot read a snapshot hands over. A replica
that cannot apply an entry, or load its state, still votes and keeps its log, and a log entry that has been applied is done without. The node gives up its store
only when the other voters of each of its shards say that they make a majority and have a sound copy. It says that it means to go before it asks, so two cannot
go at once. A store with a shard's only replica is never set aside. Status says which of these holds. To drop only the damaged replica was not tried: Pebble
would keep the damaged file, and fail to compact it. A store that cannot be opened at all, because the damage is in its manifest, its log or the node's own
records, [still counts as a lost disk](a-store-that-cannot-open-costs-all-its-replicas.md). Nothing scrubs, so damage in cold data is still found late.
Running on with damage brought two faults of Pebble's to light, both found by the simulation. It hunts for the flipped bit at each read of a bad block, so the node now
remembers such blocks. And a rewrite that failed made it panic at closing, so the file is checked before the rewrite begins (`TestAStoreClosesAfterARewriteHasMetDamage`).

**Cost.** A damaged node is refilled about a second later than before, and not while a shard needs it. Until then it gives back no space from its files of
contents, and is given no new replicas.
