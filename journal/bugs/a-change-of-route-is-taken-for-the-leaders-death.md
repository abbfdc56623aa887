# A change of route is taken for the leader's death

- **Class:** other promise
- **Status:** fixed
- **Found by:** the simulation
- **Test:** `TestAChangeOfRouteIsNotTakenForADeath` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** In one simulated run (seed 23) of about 1,000, a client went 3.3 s without a commit while nobody could dial the oracle's node. The bound is 3 s.

**Cause.** Each follower found a way round within 0.7 s, and closed its own connection so as to open one there. The transport took any closed connection for the other's death. So four followers at once forgot a leader
that had just answered them, and the election that followed cost 1.1 s. The rest was ordinary for that seed, which has slow links and disks.

**Fix.** A connection that the node itself has closed says nothing about its peer. Silence is still counted, so a peer that is not heard on the new route is given up after a second as before.
To start that count afresh at the change was tried too, and showed no gain.

**Cost.** None. The failure is too rare to measure the gain: seed 23 passed 54 more runs without the fix, with gaps of up to 2.9 s, and 66 with it, with gaps of up to 2.4 s. So the bound has little room in such seeds.
