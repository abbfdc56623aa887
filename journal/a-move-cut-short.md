# A move cut short

**The problem.** In seed 33602 every node lost power just after a new replica had got its snapshot, and that shard never had a leader again.
No answer was wrong. Repeated, the seed failed 1 run of 300, and then 1 of 1,200. We first suspected the split just before, and the new wire between
nodes. Both were innocent. A throwaway patch made leaderless replicas print their state:

| Node | Log ends at | Knows to be committed | Takes node 4 for |
|---|---|---|---|
| 1 | 63 | 59 | a learner |
| 2, the old leader | 63 | 62 | a voter, by entry 61 |
| 3 | 59 | 54 | a learner |
| 4 | **64** | 59 | **a learner** |

After a reboot a replica votes only for a log as long as any that it has been told of. That was node 4's, and node 4 did not know that it might stand.
The same trap needs no reboot: if the leader dies, the others may need the vote of a learner whose log is longer than theirs.

**Options.**

| | For | Against |
|---|---|---|
| Ignore the log of a replica that calls itself a learner | One line | Loses data. When two voters become three there is no joint state, so an entry can be committed by the leader and that learner alone. Nor does it help without a reboot. |
| Put its entry's term in each descriptor, so that any descriptor proves a commit | Works from the map alone | The map does not say in which term it was committed, so a deposed leader could be told that we have its entry |
| **A leaderless replica with an undecided change in its log asks the voters what they have applied** | Only ever adds a true fact, which Raft checks against the log | Needs someone to remember, so applying a change now syncs: three more syncs on each replica for a move |

We built only the third ([promotion.go](../internal/replication/promotion.go)). TiKV's Raft carries the commit index in its votes, for the same reason.

**Two more.** The simulation hits these few milliseconds once in thousands of seeds, so we wrote a test that always does:
`go test ./internal/replication -run PowerCuts -cuts 1000`. The old code fails 45 of those, and loses no write.

- *The mirror image*, found by thinking about the first: the longest log is on the replica that has just been removed. Now only voters' logs bind.
- *The leaver is elected*, found by the new test, and the cause of 35 of 1,000. It finishes the move, and steps down. Groups are [quiet](quiet-groups.md) and its node is alive,
  so the others went on following it, and writes failed until a read made one of them ask. Now a follower forgets a silent leader that is not in its descriptor.

Each of the three has a staged test that fails without its fix. The random test alone catches only the last when one fix is taken out: the others mask each other, or are too rare.
