# What only sixty machines showed

**The problem.** The full load had only run on one machine. On sixty, the medians were as expected and the tail was not. We traced slow
requests one by one; [the figures](../docs/performance.md) are elsewhere.

| What we saw | Why | What changed |
|---|---|---|
| A `Begin` took 1.2 to 2 s | It had queued for 25 ms in a burst, and was told to come back in a second | The hint is as long as the gate has been refusing (`fee8cdc`) |
| Commits stalled for 300 ms | A validation waited at one replica until its hedge. As we read it, one that had just been moved away | That replica redirects, and a light validation is hedged after about 30 ms (`0e84400`) |
| A change of leader took over 600 ms | Raft tells the successor once, which ignores that until it has applied its own promotion | It is reminded (`0e84400`) |
| Commit p99 was 655 ms for 90 s after a zone fell silent | Each node learned of each shard's dead leader by its own 300 ms hedge | Silent nodes are asked last (`7069aad`). In one trial of 55 s, with a zone frozen, p99 was 2.6 s for 5 s and then 90 ms |
| 19 changes of leader a second, at a steady load | The planner chased differences in load that chance explains | It leaves those alone (`b701fda`). The rate has not been measured again |
| Commits of several seconds | The three that we traced waited for a reservation | Nothing: that is what it is for |
| "replicas still lag" was logged 31,547 times | Each peer of a node that was down said so every 15 s | It says so once |

**A wrong guess.** That one client machine could play 4,000 agents. Its network alone then had a p99 of 13 ms.

## The commits that took minutes

Four took 61 to 537 s, and all ended just after the zone came back, so we blamed the outage. That was chance. A workload follows from its seed, so
a throwaway model played the same agents with the rules for reservations and no faults. It found those four, and one other, of a commit too large for
the timeline to count. We then played just their teams (12, 79 and 85 of `--seed 69`, and 60 of `--seed 72`) on one machine, at five times the speed.
Each cell is how long the commit took and when it ended, in the workload's seconds:

| Seed, agent | On sixty machines; zone back at 1,917 | In the model | 3 nodes, no fault | 9 nodes, the system leader's zone frozen from 1,005 to 1,615 |
|---|---|---|---|---|
| 69, 103 | 537 at 1,930 | 526 at 1,928 | 545 at 1,935 | 545 at 1,945 |
| 72, 480 | 61 at 1,954 | 59 at 1,951 | 58 at 1,955 | 60 at 1,975 |
| 69, 639 | 319 at 1,989 | 304 at 1,987 | 315 at 1,995 | 315 at 2,005 |
| 69, 634 | 117 at 1,989 | 116 at 1,987 | 121 at 2,000 | 115 at 2,005 |

Each waited for a teammate's task of 12 to 14 minutes, which had lost twice and so held firmly; the last two for the same one. It takes a long task
a good part of a run to lose twice, which is why they came late. This is [the known price](reservations.md#what-it-costs) of letting such a task land.
The bench now reports a commit's wait apart. Without it, the slowest of these runs' small commits took 58 ms, and 318 with the zone frozen.

More load than this is [another story](ten-times-the-load.md).
