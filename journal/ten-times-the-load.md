# Towards ten times the load

**The problem.** Sixty nodes held less than half as much each as six. We suspected the system shard's leader, which was the oracle, the hub
and the steward, and had its share of ordinary shards too.

**How we knew.** A throwaway patch logged each commit's steps, and each request between nodes that took over 20 ms. In 40 s at 459 commits a second,
40,969 of those went to that one node, and 765 to the next worst. Of a median commit's 85 ms, 37 were the stamp, and 13 the question to the hub.
The same log showed what nobody had counted: each task fetched five chunks through a node that seldom had them, and each upload asked for a timestamp.

## What was tried

Sixty machines of two cores, at about 450 commits a second of `monorepo`. The clients ran on while the nodes were restarted with each build.
Each row is one trial of 25 to 50 s. A restart may choose another oracle, and the hosts grew busier after the second row (some machines lost
45% of their time to others), so compare only within a group, and trust only large differences.

| | Stamp, p50 and p99 | Commit, p50 and p99 | Oracle's machine | Kept |
|---|---|---|---|---|
| Before (`2c91068`) | 37, 135 | 94, 221 | | |
| **A.** The hub on another node; both nodes' calls count as load, so they give up leading; chunks touched during the prepare | 10, 44 | 49, 111 | 68% busy | yes |
| *With busier hosts:* A again | 28, 145 | 90, 229 | 79% | |
| **B.** And hints for chunks; no timestamp for an upload; a paced sweep | 17, 78 | 78, 180 | 71% | yes |
| **C.** And [one connection](one-connection.md) between two nodes | 9, 52 | 59, 131 | 60% | yes |
| C, and every leader of three asks one follower to confirm a read, busy or not | 13, 84 | 66, 172 | 65% | no |
| C, but the oracle asks all four followers, where the rows above asked two | 10, 60 | 64, 164 | 68% | yes |
| **D.** C, and the two nodes give up their busy replicas too; two timestamp calls in flight | 9, 35 | 57, 148 | 42% | yes |

- *Asking two of four* (`8ba6ce5`, removed by the next commit) halves the oracle's heartbeats, but waits for the slower of two busy machines, and not for the second
  quickest of four. The only two trials with the same oracle favoured asking all. They differ in one more setting, so we kept the simpler.
- *D* costs moves. For two minutes after the restart, while some five replicas a second were moved, the commit p99 was 200 to 900 ms. Idle
  shards were being copied *to* the oracle, to even out its bytes; it is now given none. A review then found that a light duty could move shards back and forth for ever.
- *Asking the hub during the prepare* came later, and was not measured alone. It takes one of a commit's thirteen round trips away, and a commit that must wait has laid its intents in vain.

## Where it stops now

[The ramp](../docs/performance.md#more-load) has the figures. At the most that the cluster will do, the oracle's and the hub's machines are 65 and 67% busy and the median one 83%,
so there is no longer one node in the way. Two things are:

- **Every machine's CPU.** More than half of it is the test network's tunnels, which cost by the packet, and a task is about a thousand packets at the nodes. At the same
  machine load, one of sixty nodes lands about two thirds of what one of six does. Our reading is that it shares fewer frames, and is less often the replica that it needs.
- **The slowest machine.** A commit waits for about a dozen nodes. In one step, a machine that had lost 38% of its time drew more slow requests than any other, the oracle
  included. The planner knows how much a node is asked, but not how slow it is. That is the next thing to try.

**Wrong guesses.**
- That a stream for calls between nodes would save packets. `ss -ti` showed about one packet for each request already, so we did not build it.
- That keeping leaders off the oracle's node would be enough. As a follower of 84 shards it was as busy as before.

## Imports that gave up

Of 96 imports that each cut 59 shards at the same moment, 13 gave up after 46 s (39 before the changes above). Of 16 clients that together
uploaded 1.2 GB a second, three gave up on a chunk after 30 s. No node had failed. We made both happen on one machine, with `mews bench --trace` as in
`bench/fleet ballast`, and a throwaway patch that logged each try. **The sixty machines have not been run since**, so that these were their causes too is an inference.
The machine was busy with other work: the times vary by half from run to run.

**Cuts.** 18 nodes on three cores, and 96 imports of 1,000 files that each cut 17 shards. Nothing was stuck: 8 to 22 new shards a second reached their nodes
throughout, but some 1,600 were waiting, and a call that waited for its own ran out of time. Cutting ahead only saves time, so an import that cannot cut now says so, and loads.
Before, 36 and 22 failed. After, none did in three runs, in which 21, 11 and 25 went on without all their cuts.

**Chunks.** Six nodes on two cores, and 16 clients that each load 16 files of 40 MB. There were two causes.

- *The timeout measured the queue.* An import keeps 96 chunks on their way, so here 1,536 wait for a cluster that stores about 100 a second, and one that is unlucky
  for 30 s ended its import. Now a chunk's timeout runs from when the client last stored any chunk. Ten timeouts is the limit, for a client whose other uploads never end.
- *Hedges multiplied the chunks.* Once a leader had taken 300 ms, two hedges went round its followers, up to twenty times a second and each time with the whole chunk, only to be
  redirected. A chunk arrived at a replica 21 times on average. A node that is not known to lead must now take an empty command first, and it is 2.9 times.

| | Clients of 16 that failed, in each run | The last to finish, s |
|---|---|---|
| Before | 5, 8, 13 | |
| Only the hedges mended (on a disk, where 11 and 9 failed before; the other rows are on a RAM disk) | 13 | |
| And only a *refused* chunk gets more time | 0, 1, 13 | |
| Only the timeout mended | 0, 0 | 112, 178 |
| **Both** | 0, 0, 0, 0, 0 | 101, 109, 112, 132, 142 |

Our wrong guess was the third row: a chunk that has been let in may wait as long as one that is refused. The times are too noisy to say what mending the hedges gained.

A dead cluster still gives an error. With every node paused, uploads failed 30 s later, and with two of six killed, 41 s. With every node killed during the cuts,
imports failed after 59 to 72 s: the cut's timeout, and then the first batch's.
