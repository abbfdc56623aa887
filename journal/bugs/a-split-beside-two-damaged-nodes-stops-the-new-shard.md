# A split beside two damaged nodes stops the new shard for good

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the simulation, seed 30536, once in 545 seeds; the rest by a tester of the fix
- **Test:** `TestADamagedNodeKeepsItsStoreForTheHalfOfASplitThatItHasNotApplied` in `internal/service/membership`, and `TestAShardIsNotSplitWhileOneOfItsNodesIsDamaged` in `internal/service/placement`; `TestASplitIsAppliedInSpiteOfADamagedChangeIndex` in `internal/state/shard` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a shard's split is the first to meet damage on two of its nodes, or on one while another has lost its disk, the new half stops for good, although the third node has a sound copy. No answer is wrong, but its files cannot be read: restore a backup into a new cluster. Do not import while a shard is under-replicated, since an import splits shards.

**How it showed.** Two of a shard's three nodes had damage. The shard was split just as the first set its store aside. Two seconds later the second did the same, and the new half was left with one replica of three.

**Cause.** The second node had not applied the split, most likely because damage had stopped its replica. It knew nothing of the new shard, and that had no leader to speak for it, so it seemed that every shard could do without the node.

**Fix.** A node keeps its store while any replica anywhere counts it as a voter of a shard that has no leader. And no shard is split for its size or load while one of its nodes reports damage.
Seeds do not replay exactly, so the tests hold these two rules, and not the whole scene.

**What remains.** A split reads the shard's whole change index, and so may itself be what finds the damage. With a flipped bit there on two followers, both stop before the new shard exists, and neither can be spared.
One such follower does the same beside a lost disk, if the split is an import's, which does not wait for the shard to be whole.
Two fixes are yet to be tried: to apply the split without the index, as a replica that votes but serves nothing; and to scrub a shard's index on its voters before it is split.

**Cost.** Such a shard waits for its split until the node has been refilled.
