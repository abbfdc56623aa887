# Routing around a cut link

**The problem.** With one link cut, every shard still has a majority, yet commits stopped. A commit needs the oracle, the leaders of
its shards and the leader of its outcome, and its coordinator calls each directly. Those leaders keep their majorities, so nothing
moves them. And `status`, which is one node's survey, called the far end down, so the steward began repairs.

**Two ways to mend it.**

| | Move leaders, and forward requests | **Tunnel connections** |
|---|---|---|
| Where | the router, Raft's elections, the steward's placement, the survey, snapshots | the one dialer |
| A follower cut off from its leader | stays behind, so the shard has no spare replica | keeps up |
| Two zones parted | all leaders crowd into the third | leaders stay; the third zone copies bytes |
| A new kind of call | must learn to be forwarded | works |
| Safety | new interleavings in elections and in retries | none new: a tunnel is a slower connection |
| Cost | an extra hop for calls only | an extra hop for Raft too, and TLS twice |

We compared them only on paper, and built the second: [package mesh](../internal/service/mesh/mesh.go). The wire's rule, that nothing
from a dead process follows its successor, rests on a handshake between the two ends, so a relay cannot break it.

**Noticing.** A heartbeat for each pair of nodes would make an idle node's cost grow with the cluster. So suspicion comes from
use: a call with no answer from that node for 300 ms, a dial that hangs or fails, or a wire that has been quiet for a second, which is now dialled again.
Suspicion costs one probe. A connection is closed only if another route answers while its own does not, so a slow node is left alone.
We first meant to watch each connection for writes with no reply. That misfires on dozing wires, and misses a call whose reply alone is lost.

**A node that nobody can dial, or that can dial nobody,** has no use for a relay. Each node therefore keeps one standby connection to the next
member, which can ask over it to be dialled. That is two connections and one small packet a second for each node, at any size. If that neighbour is down
too, there is no way round; we left that double fault alone.

**Measured** on real processes on one busy machine, with packets dropped by the kernel's firewall, and eight clients that each commit ten times a
second for 15 s. Each figure is the longest gap between any client's commits in one run, in seconds. A gap of 15 is the whole run.

| Fault | Before | After |
|---|---|---|
| One link of three nodes | 15, 15, 15 | 0.8, 0.8, 0.7 |
| Between two zones, of nine nodes | 15, 15, 15 | 1.1, 1.0, 0.9 |
| Nobody can dial the oracle's node, of three | 2.2, 2.9, 2.7 | 0.9, 1.0, 1.0 |
| It can dial nobody, of three | 15, 2.0, 1.3 | 1.1, 1.4, 0.7 |
| Nobody can dial it, of nine | 2.8, 1.4, 1.4 | 0.8, 1.0, 0.8 |
| It can dial nobody, of nine | 1.3, 1.3, 14.3 | 1.4, 1.1, 1.1 |
| It is cut off altogether, of three | 2.0, 1.3, 2.0 | 2.1, 2.1, 2.2 |

The last row is not a cut link but a lost node, and is about as it was. Over 330 seeds of the simulation, which also loses packets one way, the longest gap was 2.3 s.

**Mistaking a slow link for a cut one.** At first the present route had a fixed 100 ms to answer once another had, and a change of route closed
every connection. Three tests in virtual time showed the harm. A link 400 ms slower than the way round lost ten connections out of ten, a minute apart.
A paused node lost its connections if it came to a relayed probe 150 ms before the direct one. And a snapshot was cut off at each change of route,
though on a thin link it is the snapshot's own queue that delays the probe. Now the grace grows with what is known to be slow, up to a second, and the
connection for snapshots is left to gRPC's keepalive. A link that turns slow all at once is still mistaken once: to tell it from a cut one is to wait.

**The older fault tests.** Their partial and one-way partitions were at first routed around within a second, so Raft no longer met lasting ones,
as it still can when no way round works. Those faults now forbid detours. The new faults have their own dice, so every seed draws the storms that it did.
