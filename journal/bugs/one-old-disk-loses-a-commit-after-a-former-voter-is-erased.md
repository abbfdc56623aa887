# One old disk loses a commit after a former voter is erased

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNoVoterIsAddedBehindTheBackOfOneThatStays`, `TestAnOldDiskAsksTheLearnerIfAVoterIsGone`, `TestAnEmptiedVoterTellsAnOldDiskWhereTheShardWent`, `TestAnOldDiskAsksAroundBeforeItDoesWithoutAVoter`, `TestAnOldDirectoryIsKnownToBeOldAfterAReboot` and `TestAnOldDiskDoesWithoutAVoterOnlyOnceEveryMemberHasAnswered` in `internal/replication`, where `TestAnOldDiskMeetsOnlyAVoterThatWasReplacedWhileAway` is expected to fail; `TestANodeIsNotRemovedWhileAnotherIsAway` in `internal/node`
- **Format or protocol:** the peer protocol is version 6, so stop every node before starting the new version; stores are read as they are
- **Known issue:** A node whose whole machine is put back from a copy (or whose old directory is started on another machine) can lose commits if, since the copy, one of its peers was replaced while down and the other lost its disk, both by nodes that joined later still, and it then reaches only nodes that have never heard of those. Empty a node's directory instead of restoring it.

**How it showed.** A shard moved from A to E while C was down, and A was then removed or emptied. B came back on a copy of its disk from before the move.
B and C served the old tree, took commits, and overwrote what B and E had acknowledged. `mews status` even advised `mews node lost A`.

**Cause.** A restarted replica counted a lost or emptied voter as heard, and took any other voter's word. A was the only one of the three that knew of the move.

**Fix.** On B and C that state looks like "A died and B rebooted", so it must not arise. A leader promotes a learner only once the voters that stay have it on disk as a learner,
and a replica that finds a voter gone asks the learners too. A check just before the move would not do, since C can fail a moment later. That leaves a C which was itself replaced while it was down.
So `mews node remove` waits until every member that is not lost is up, and no replica names the leaver. Besides, answers now carry the descriptor from the node's map, a replica has every node
asked for its map before it does without a voter, and a node makes no empty replica for a voter that its map shows to have left long ago.

A's disk may also die, which no wait can prevent. At first a replica made do with the maps of the nodes that answered, so B and C still served the past while the shard's new voters were down or cut off.
It now waits for every member that is not lost, and for every one that those know of.

The new voters may have joined after B was copied and after C went down, and every other member that knew of them may be lost or emptied. If only B's directory was put back, the count in `/var/tmp` now shows that
it is old, even after a reboot, and B waits for better news than C's.

If its whole machine was, no fix is possible. B and C hold exactly what they would had C gone down, B lost power at the time of the copy, and A died; and then they must go on.
Never to go on without a voter that is gone [was built and run](a-shard-with-two-replicas-lost-serves-the-past.md). It closed this case too, but 12 of 40 power cuts during a move then stopped a shard that had lost only one node, and 4 of 12 simulation seeds stalled.

**Cost.** While a node is down and not declared lost, removals wait, and so do drains and balancing of the shards that it has, until those are repaired: five minutes by default, and until a person acts if its zone has no spare node.
Repairs do not wait. A move takes one more log entry. A rebooted replica beside a lost or emptied voter waits until every member has answered or been declared lost; `mews status` names them. Not measured.
