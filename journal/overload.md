# Shedding load

**The problem.** At three times what it can hold, a cluster must still land 80% of its peak, keep within its
memory, and recover. An import, or one greedy client, must not starve the rest.

**The design.** Each node has three gates: for reads, commits and bulk writes. Raft and the steps of a commit pass
none. A gate bounds the weight of what runs and of what waits, and lets in the client with the least running. A
new transaction waits 25 ms at most, so it is refused first, before it has anything to lose. The read gate widens
while its requests are only waiting, and narrows while goroutines queue for the cores. A refusal carries a hint,
which the SDK follows with jitter.

Everything below ran on three 2-core VMs, 2 ms apart, with the clients on a fourth. Two such clusters were used, A and B.
The same VMs drifted by 15% or more within the half hour, so small differences mean nothing. "No gates" is a build
whose `Admit` lets everything in.

## A greedy client

`bench/neighbours 40 50000 1000`: 40 agents, which alone land 9.2 to 9.7 commits a second with a read p99 of 4 to 6 ms,
beside one client with 1,000 agents that never think.

| Gate | The 40 land | Their read p99 | Their slowest commit | Both together land |
|---|---|---|---|---|
| No gates | 1.6/s | 197 ms | 1,638 ms | 61/s |
| Next in as soon as one leaves (2 runs) | 3.5, 2.8 | 98, 139 | 623, 1,016 | 68, 56 |
| Paced, 16 reads a core | 3.8 | 78 | 557 | 54 |
| Paced, 8 a core, held for at most 3 ticks | 4.2 | 74 | 688 | 64 |
| **Paced, 4 a core** (2 runs) | 6.2, 4.9 | 28, 70 | 139, 279 | 65, 51 |
| Paced, 2 a core, only when no goroutine waits | 6.6 | 29 | 94 | 34 |

**My wrong guess** was that a fair queue gives fair service. The modest client was next in line, and still its
reads took 100 ms. Our reading of it is that they waited before they reached the gate: while each request makes way
for the next, Go's scheduler never runs dry, and then it polls the network only every 10 ms, for Raft too. So waiters
now go in on a tick, and only once the run queue has drained. That helped as predicted, though we did not trace the
scheduler. Too strict a pace halves the throughput, as the last row shows.

## An import

Beside an import of 50,000 files the same 40 agents land 4.9 to 6.3 commits a second, with a read p99 of 45 to 78 ms.
**The gates make no difference**: with none it was 5.8 and 47 ms. I guessed that too many bulk writes ran at once, but
one at a time slowed the import from 13 s to 21 s, and left the agents at 5.9 and 64 ms. They are slowed, not starved,
and at ten times real speed. But they miss the latency target, and the cause is not found.

## Three times the load

`bench/overload 280`, in commits a second. 280 agents offer 73, and 840 offer 220. Each share of the load imports its
tree just before it starts, so "triple" also pays for that import's compactions and splits.

| Gate | Cluster | Stage | Half | Full | Triple | Half again | Slowest commit at triple | Largest node |
|---|---|---|---|---|---|---|---|---|
| No gates, 240 agents | B | 15 s | 27 | 48 | 54 | 28 | 967 ms | 734 MB |
| Not paced, 240 agents | A | 15 s | 27 | 48 | 58 | 29 | 688 ms | 713 MB |
| No gates | B | 32 s | 29 | 43 | 58 | 30 | 1,016 ms | 884 MB |
| Not paced | B | 32 s | 30 | 52 | 50 | 29 | 819 ms | 826 MB |
| Paced, 16 a core | A | 15 s | 30 | 43 | 46 | 28 | 688 ms | 758 MB |
| Paced, 8 a core | B | 15 s | 31 | 53 | 45 | 33 | 393 ms | 709 MB |
| **Paced, 4 a core** | A | 15 s | 30 | 53 | 44 | 31 | 344 ms | 773 MB |
| **Paced, 4 a core** | A | 32 s | 30 | 45 | 48 | 31 | 279 ms | 708 MB |

**Is that 80% of the peak?** The fairest peak is what the same cluster landed flat out, minutes later. For the gate
that was chosen it is 44 of 51 and 48 of 50, or 87% and 95%. But the run at 8 a core landed 45 of 64, or 70%, and against
the most that these VMs ever landed, 68, the chosen gate has 65% and 70%. So it does not collapse, but 80% is not safely shown.

- **The gates cost throughput here**: at triple load, 58 with none, 50 unpaced and 48 paced. An agent has one request outstanding, so 840 of them cannot build a queue
  that outlasts the client's patience. What the gates buy is fairness and quick commits.
  Thousands of agents on three nodes, or clients that do not wait, have not been tried.
- **Refusal is a lottery.** In the last run 12 attempts to begin were refused for the whole 30 s, and failed. They had
  no work to lose, but nothing favours the one that has waited longest.
- **Latency recovers more slowly than throughput.** In the paced runs, read p99 was 15 to 27 ms at half load
  afterwards, against 6 to 10 ms before. It was 18 against 12 with no gates. The cluster holds six times the data by then.
- Memory includes a cache of 512 MiB.
- The bench used to count only the refusals that outlasted the SDK's retries. It would have said 12 of that last run's 21,000.

## Again, on one 8-core machine

`bench/overload 560 30`, three nodes and the clients together, in commits a second. The last three runs also measure the
full load again afterwards, when the cluster holds as much data as it did at the triple load.

| Full | Triple | Full again | Half again | Triple against full | Against full again | Largest node |
|---|---|---|---|---|---|---|
| 85 | 66 | | 71 | 78% | | 1,086 MB |
| 113 | 69 | 87 | 71 | 61% | 79% | 1,030 MB |
| 108 | 81 | 83 | 67 | 75% | 98% | 1,016 MB |
| 78 | 79 | 75 | 69 | 101% | 106% | 1,024 MB |

Much of the drop seems to come with the data and not with the load, but the runs differ more than the stages do.
It has not been profiled, and 80% is still not shown.
