# A split beside two damaged nodes stops the new shard for good

- **Class:** lost data
- **Status:** fixed
- **Found by:** the simulation, seed 30536, once in 545 seeds; the rest by a tester of the fix
- **Test:** `TestADamagedNodeKeepsItsStoreForTheHalfOfASplitThatItHasNotApplied` in `internal/service/membership`, and `TestAShardIsNotSplitWhileOneOfItsNodesIsDamaged` in `internal/service/placement`; `TestASplitThatIsFirstToMeetDamageOnTwoNodesLosesNothing` in `internal/node`; `TestAStatelessReplicaVotesInBothHalvesOfASplit`, `TestAStatelessReplicaSendsNoSnapshot`, `TestASnapshotGivesAStatelessReplicaItsStateBack` and `TestAReplicaKeepsItsStateIfItsDiskReadsAgainInTime` in `internal/replication`; `TestAReplicaDropsItsStateOnlyForAStoppedShardThatHasSoundCopies` in `internal/service/membership`
- **Format or protocol:** a replica's record of its progress gains the flag `stateless`. An older version [refuses such a store](an-older-mews-serves-a-stateless-replica.md). The protocol is unchanged.

**How it showed.** Two of a shard's three nodes had damage. The shard was split just as the first set its store aside. Two seconds later the second did the same, and the new half was left with one replica of three.

**Cause.** The second node had not applied the split, most likely because damage had stopped its replica. It knew nothing of the new shard, and that had no leader to speak for it, so it seemed that every shard could do without the node.

**Fix.** A node keeps its store while any replica anywhere counts it as a voter of a shard that has no leader. And no shard is split for its size or load while one of its nodes reports damage.
Seeds do not replay exactly, so the tests hold these two rules, and not the whole scene.

**The rest of it.** A split reads the shard's whole change index, and so may itself be what finds the damage. With a flipped bit there on two nodes, both stopped before the new shard existed, and neither could be spared.
One such node did the same beside a lost disk. So could a replica that damage had blocked at any earlier entry.

A blocked replica now drops its state if a shard that was split from it counts on it and has no leader, and other nodes have read through a sound, newer copy of all its keys. That is the same proof as a node needs to give up its store.
It then passes over commands, but applies splits and changes of voters. In both halves it votes and keeps its log, and it serves nothing and sends no snapshot. So the new shard elects a leader, and the damaged nodes are refilled in turn.
The tester's three scenes (two damaged nodes and a cut, the same and a split for size, one beside an emptied node) each healed within ten seconds.

Two other fixes were weighed, and not built. To drop the index whenever a split cannot read it would turn a passing fault on every node into the loss of every copy.
To scrub the index before each split would slow every import, and miss both a voter that is down and damage that an earlier entry meets.

The test that was expected to fail asked the shard's state machine to split without its index. The fix is a layer above, so the test in `internal/node` replaces it, with real damage and the whole scene.
The old one remains as `TestASplitThatMeetsADamagedChangeIndexChangesNothing`.

**Cost.** A shard waits for its split until a node that is known to be damaged has been refilled. A new shard that two damaged nodes hold up is unavailable until the third has been scrubbed, at 32 MiB/s. Nothing changes without damage.
