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

**Our first fix lost data.** We had the learner ask the others what was committed, and made a removed replica's log not bind, for the mirror image
of the trap. A review showed that the second half loses a write when three voters become two: Raft needs no joint state for that, so the leaver and one old disk
can be all that have it. Growing from two to three **had always had the same hole**, and every cluster that starts with one node does that. The simulation
could not find it, since it starts with at least three. The review also left our learner stuck again, when only the map knew of its promotion.

| Option | Verdict |
|---|---|
| **Every change of voters is joint**, even of one | Kept. Closes both holes, for one more entry. |
| **A log binds only if its holder takes itself for a voter** | Kept. We first rejected it as unsafe, which it is without the row above. |
| **A leaderless replica with an undecided change in its log asks the voters what they have applied** ([promotion.go](../internal/replication/promotion.go)) | Kept, for when the learner's vote is needed. It only adds a true fact, which Raft checks against the log. |
| Sync on applying a change, so that some disk always knows | Built (`c726d2b`), and removed: that disk can be the one that is lost. |
| Put its entry's term in each descriptor, so that the map proves a commit | Not built. The map does not say in which term it was committed, so a deposed leader could be told that we have its entry. |

**One more.** The simulation hits these few milliseconds once in thousands of seeds, so we wrote a test that always does:
`go test ./internal/replication -run PowerCuts -cuts 1000`. The old code failed 26 to 45 of those, nearly all for another reason. The replica that is leaving gets elected,
finishes the move, and steps down. Groups are [quiet](quiet-groups.md) and its node is alive, so the others went on following it until a request made one of them ask.
Now a follower forgets a leader that has left.

**A second review found that the inquiry did not ask everyone who might hold a forgotten promise.** Both holes were old, and each needs an old disk within moments of a move.

- *A learner that already leads*, while the voters have yet to apply its promotion. Now it is awaited too, but only if some voter has a change pending:
  otherwise any dead learner would hold up a reboot.
- *A leaver that does not know it has left*, and is still collecting votes. We cannot wait for it, since most leavers are dead. We thought of forbidding it to stand, but it may have
  the only log that can win; and of raising every term, but its own has no bound. So the voters [promise to ignore it](../internal/replication/leaver.go). At first one that
  had applied the removal made no such promise, and our test lost a write: what is applied is not synced.

It also found that Raft stays in the joint state if it was handing over at the wrong moment, and [the founder's old disk](forgetful-disks.md).

**A third review found that shunning was not free.** A leader that slept through its removal was never told of the new term, so a leaver's messages from a past term now pass.
A shunned leaver with the longest log could neither win nor let another, so its vote now counts as given. And a voter that had yet to apply a split answered "absent", and
so made no promise; now it is awaited.

**The lesson.** Random tests were nearly blind here. Ours catches only one of these fixes being taken out, and the reviewer's, with 11,700 old disks in 6,000 seeds, found none of the
holes. Each came from reading, and then from a staged test. So there may be more, and a model checker is the tool that we lack.
