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

**A wrong guess.** That one client machine could play 4,000 agents. Its network alone then had a p99 of 13 ms.

## Still open

**Sixty nodes hold less than half as much each as six.** The likeliest cause is the system shard's leader. At 290 commits a second its machine was 72% busy
and the median one 38%, and `Begin`, which waits for little but the oracle, slows first. Reading and writing gRPC are 38% of its profile, and the hub
under 2%, so the cost is the number of calls: one for each `Begin`, two for each commit, and every node's polls. It has its share of ordinary shards too.
No experiment has proved this. To try: keep other shards off that node; one stream from each node for timestamps and the hub; no call to the
hub while nothing is reserved. Apart from that, each of sixty nodes batches less: the median one was 61% busy for 8.7 commits a second, and one of six 50% for 10.

A few commits took 60 to 537 s, and all ended within 71 s of the zone's return. They may have waited for reservations, which can last 20 minutes, but that would not end them together. Cutting 59 shards
in a cluster of 2,800 slowed timestamps to 80-180 ms for some seconds. And "replicas still lag" was logged 31,547 times, chiefly during the outage.
