# A directory that has run on another machine, or still does, is trusted at home

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestADirectoryThatHasRunElsewhereIsNotVouchedForAtHome`, `TestAVoterThatNeverMetTheCopyKnowsOfIt` and `TestALeaderThatCountsOnForgottenEntriesDoesNotCrashTheNode` in `internal/replication`; `TestOfTwoRunningCopiesOfANodeOneStops`, `TestALoneFounderThatHasGrownAtHomeStopsWhenItMeetsItsCluster` and `TestALoneFounderThatAlwaysAsksWaitsAtHome` in `internal/node`, where `TestALoneFounderStartedAtHomeAfterItsCopyGrewElsewhere` is expected to fail
- **Format or protocol:** hellos and frames name incarnations, in peer protocol 6, so stop every node before starting the new version; a store gains one key for each member
- **Known issue:** If a cluster's only node is moved to another machine and the cluster grows there, the directory left on the first machine serves the old tree when it is started without a reboot, until it meets the others. Erase a node's old directory once you have moved it, or run a lone founder with `--always-ask-peers`.

**How it showed.** A copy of B ran on another machine and acknowledged commits with A. Back on the first machine, B and a lagging C served the old tree. With both copies running, the two sides
of a partition both took commits. After a copy had run beside it for some seconds, the node itself died in Raft at every start.

**Cause.** Each machine's count of synced writes vouched for its own copy, and peers could not tell two processes of one node apart.

**Fix.** Each run is an incarnation, with an epoch that rises when the disk is doubted, and a count of restarts within it. Frames carry every incarnation that their sender has learnt of, ahead of their messages,
so even a voter that is added later knows. A node listens only to the latest. One that hears of a later incarnation of itself doubts every replica and takes a higher epoch; if the later one has named
this very process as the one that it replaces, it stops instead. To stop in every case would not do, since an emptied or restored disk must get past its own earlier runs.
A heartbeat that commits past the end of the log now also makes the node doubt itself.

A lone founder is still trusted at home, until it meets the cluster that its copy has grown. It then stops, even if it has gained voters of its own: each such start counts as [a confirmation](a-mistaken-confirmation-is-believed-and-never-noticed.md), which the cluster refutes.

Before they meet, no fix is possible. In one history the node is stopped and started. In the other, its directory is also copied in between. The directory names no peer, and it and its machine are the same in both.
To refuse both was built and run: a sole voter that may grow never believed its machine. Every restart or crash of a lone node, or of a founder whose cluster was still growing, then stopped it until a person confirmed it,
against the operations guide. Of 17 tests of founders and lone nodes, 12 failed or never ended. An operator who must confirm every restart would also script that, and lose the check after a reboot.
So it was taken out. `--always-ask-peers` gives the same behaviour to those who want it.

**Cost.** A restart costs each other node one small write, and a lone founder one more sync. Two copies that are both restarted automatically displace each other over and over, and their shards run on the other replicas meanwhile.
Not measured.
