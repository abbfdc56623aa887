# A thousand nodes

**The question.** Do 1,000 nodes form one cluster, land tasks and outlive a zone? And does a node pay more for
being one of many?

**The rig.** `bench/thousand` on 18 virtual machines of 8 cores, with 55 or 56 nodes on each and six machines to a
zone. TLS and tokens were on, and each node had `--cores 2 --cache 32MiB`. Traffic went through tunnels that use the
machines' cores, and some machines were twice as slow as others. So these are not figures for latency.

## What grew with the cluster

| What | How I knew | Now |
|---|---|---|
| Each node called on a random member every 2 s, and kept the connection for 30 minutes | The median of 250 idle nodes had 221 connections after four minutes | It calls its neighbour round the ring of IDs, and walks on past any that do not answer. An idle connection closes after a minute. |
| Each node polled the system shard every 2 s, and fetched all the members from someone once a minute | Reading the code | The steward's survey carries the map's version, and whoever is behind fetches it. Besides that the whole cluster polls about ten times a second. Members are sent only if a digest differs. |
| A plan compared every node with every other, and counted the nodes for each shard | `BenchmarkPlanWhenAllIsEven`: 316 ms at 999 nodes and 29 s at 9,999 | Only the 24 emptiest nodes in each zone are targets: 17 ms and 92 ms |
| An import cut 16 shards a call, and each call surveyed the cluster from a new node | Loading 100,000 files took 188 s, most of it cutting | A call cuts more in a larger cluster: 33.5 s |

Three more changes are precautions, whose need I did not measure: a node that waits to join slows down to one
try a second or so, a survey allows 4 ms for each member, and a calm cluster is surveyed at 100 nodes a second.

With 250 nodes on one machine, the median idle node went from 221 connections to 17, from 31 MiB to 14, from 2.7 kB/s
to 0.8, and from 0.92% of a core to 0.73%. `TestAnIdleNodeDoesNotCollectConnections` fails on the old code.

## An idle node

The three clusters ran side by side on the same machines, each with about six replicas to a node, and were watched for
two minutes. Writes are system calls, to sockets and disk alike. Memory is the process's own, without the binary.

| | Nodes | CPU, % of a core | MiB | Connections | Bytes written/s | Writes/s |
|---|---|---|---|---|---|---|
| An ordinary node: median (worst) | 10 | 0.82 (1.18) | 14 (14) | 20 (20) | 749 (773) | 23 (23) |
| | 100 | 0.82 (1.18) | 14 (20) | 18 (25) | 820 (973) | 22 (27) |
| | 1,000 | 0.91 (1.38) | 30 (107) | 20 (29) | 701 (1,109) | 22 (35) |
| The worst of the system shard's four followers | 10 | 1.38 | 16 | 29 | 1,361 | 34 |
| | 100 | 1.48 | 28 | 99 | 2,710 | 37 |
| | 1,000 | 2.02 | 96 | 240 | 10,018 | 50 |
| The steward's node | 10 | 1.19 | 23 | 30 | 2,017 | 40 |
| | 100 | 1.53 | 70 | 190 | 6,668 | 82 |
| | 1,000 | 2.05 | 379 | 1,074 | 14,692 | 144 |

The large cluster had been under the chaos load until four minutes before, and the small ones were new. In a new one of
1,000 the median node had 16 MiB, and the worst ordinary one 193. So the cost is flat for 995 nodes, but for the map, which each holds whole.
**It is not flat for the five that have the system shard.** The steward keeps a connection to every member, and the
followers' polls, though no more frequent, come on new connections.

## Forming, working, and losing a zone

**Forming.** `mews init` named all 1,000 as founders, and was started together with them. In two runs the first node served after 6.5
and 8.5 s. After 28 and 35 s, init had also cut and dealt out 1,486 more shards, to make 2,000.

**Tasks.** `mews bench --workload fleet` has 400 agents at ten times their speed, on 100,000 files. Two runs landed 18,805 and
12,800 tasks, 83 and 85 a second with 17,000 reads a second, and had no error, wrong answer or false conflict. Each time the
zone that was lost had the system shard's leader.

| Run | 333 or 334 nodes were | Longest time with no commit | Back to the full rate after | Slowest commit that ended in those seconds |
|---|---|---|---|---|
| 1 | killed, and restarted 45 s later | 0.6 s | 3 s | 3.3 s |
| 1 | stopped for 30 s | 1.1 s | 2 to 3 s | 2.2 s |
| 2 | killed, and left dead | 0.6 s | 2 to 3 s | 2.0 s, and see below |

In each run one commit took over 20 s. A commit's time includes its wait for an older task's reservation, and the
second of these began 21 s before the fault and ended as the hub died, which fits. I did not trace either.
Reads had a p99 of 11 to 13 ms, and commits of 716 and 195 ms. At this speed-up, which counts each delay ten times, agents lost
22% and 19% of their time, where the ideal store lost 5%.

**History.** `mews chaos --addr` ran for 160 s, with a prober on every node. One zone was killed for 25 s, the next stopped for 20 s, and
the third killed for 20 s. The checker found no violation in 3,896,846 calls, with 3,879 commits, 129 splits and 1,014 moves.
Then all 1,000 were running, and none had logged an error. No zone stayed away for long enough to start repairs, and nothing was old
enough to be collected.

## What would break first at 10,000

This is extrapolation. **The system shard's leader**, because it is the oracle and the steward at once (and the hub too, when this was measured), and every
node that has a client talks to it. At only 85 commits a second it took 56% of a core, with 2,044 connections and 629 MiB; the
median node took 3.7%. (That is one sample of 3 s.) Timestamps are batched by node, so a load spread thinly is not batched at all. And each
node that sees tokens asks for a timestamp and the revocations every second, whatever its load. That is 20,000 calls a second and
some 6 GiB at 10,000, and when that node dies, all of them shake hands with its successor while commits wait. The cure is a layer between:
a few nodes in each zone that batch timestamps, relay revocations and the map, and survey their share. After that:

1. **Notices.** To spare the hub, relays call it less often as nodes are added: every 0.5 s here, and every 5 s at 10,000. It keeps landings for only 4 s.
2. **Surveys from anywhere.** `mews status` and each cut make the node that is asked connect to every member. One is cheap enough here; a
   monitor that asks a new node each time is not.
3. **Connections under load.** A coordinator talks to the leader of every shard that it writes. The median node had 217 connections and 69 MiB under the bench.
4. **The map.** Every node hears of every move, and syncs the whole list of members when one changes. Init takes at most 1,000 founders, so the rest would join one by one.
5. **Alarms.** One late pulse [wakes every link](quiet-groups.md) for 10 s, so in a cluster where someone is always late, none would doze.
