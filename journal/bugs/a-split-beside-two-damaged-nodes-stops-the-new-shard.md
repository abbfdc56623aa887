# A split beside two damaged nodes stops the new shard for good

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the simulation, seed 30536, once in 545 seeds
- **Test:** `TestADamagedNodeKeepsItsStoreForTheHalfOfASplitThatItHasNotApplied` in `internal/service/membership`, and `TestAShardIsNotSplitWhileOneOfItsNodesIsDamaged` in `internal/service/placement`
- **Format or protocol:** unchanged

**How it showed.** Two of a shard's three nodes had damage. The shard was split just as the first set its store aside. Two seconds later the second did the same, and the new half was left with one replica of three.

**Cause.** The second node had not applied the split, most likely because damage had stopped its replica. It knew nothing of the new shard, and that had no leader to speak for it, so it seemed that every shard could do without the node.

**Fix.** A node keeps its store while any replica anywhere counts it as a voter of a shard that has no leader. And no shard is split for its size or load while one of its nodes reports damage.
Seeds do not replay exactly, so the tests hold these two rules, and not the whole scene.

**Cost.** Such a shard waits for its split until the node has been refilled.
