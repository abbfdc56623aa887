# Shedding load

**The problem.** At three times what it can hold, a cluster must still land 80% of its peak, keep within its
memory, and recover. An import, or one greedy client, must not starve the rest.

**The design.** Each node has three gates: for reads, commits and bulk writes. Raft and the steps of a commit pass
none. A gate bounds the weight of what runs and of what waits, and lets in the client with the least running. A
new transaction waits 25 ms at most, so it is refused first, before it has anything to lose. The read gate widens
while its requests are only waiting, and narrows while goroutines queue for the cores. A refusal carries a hint,
which the SDK follows with jitter. A call whose time is running out comes back sooner, which favours the oldest.

The first three sections ran on three 2-core VMs, 2 ms apart, with the clients on a fourth. Two such clusters were used, A and B.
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
and at ten times real speed. But they miss the latency target. The last section has a profile.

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
Both experiments were confounded, so the script was replaced, and its arguments now mean something else.

## With all the data loaded first

`bench/overload` now loads six shares of agents, holds them with SIGSTOP, and releases as many as a step needs. It ran on
three clusters, A to C, each of three 2-core VMs with no added delay, and an 8-core VM for the clients. They held
53 to 67 commits a second in the first ten minutes, and 40 to 48 afterwards, with either build. So compare only within a row.

A share of 140, 200 or 280 agents offers 36, 52 or 73 commits a second. Six shares are thus 4 to 10 times what the cluster
holds, and three shares 2 to 4 times. The columns are shares at work, in order, and the cells are commits a second.
"Of peak" is six shares against the best step of the run. Reads are the stricter measure: a task makes about 207,
and a step can land commits whose reads were made in the step before.

| Build | Cluster, share, step | 1 | 2 | 3 | 6 | 2 | 1 | Commits, of peak | Reads, of peak | Refusals/s | Failed attempts | Largest node |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Hint of 250 ms* | A, 140, 15 s | 32 | 47 | 53 | 54 | 51 | 31 | 100% | 100% | 311 | 0 | 768 MB |
| Hint of 250 ms* | B, 200, 15 s | 46 | 62 | 59 | 59 | 61 | 46 | 96% | 79% | 886 | 0 | 827 MB |
| Hint of 250 ms* | C, 280, 15 s | 61 | 67 | 60 | 56 | | 56 | 84% | 62% | 2,094 | 4 | 860 MB |
| Hint of 250 ms | B, 200, 25 s | 40 | 40 | 40 | 38 | | | 94% | 80% | 1,379 | 50 | 783 MB |
| No gates* | A, 140, 15 s | | 58 | 52 | 61 | | | 100% | 100% | 0 | 0 | 903 MB |
| Slow signal, 1 s* | B, 200, 15 s | | 61 | 62 | 59 | | | 95% | 88% | 446 | 4 | 755 MB |
| The same, looser pace* | C, 280, 15 s | | 59 | 51 | 49 | | | 83% | 79% | 682 | 44 | 999 MB |
| Slow signal, 1 s, oldest sooner | A, 200, 15 s | | 57 | | 53 | 58 | | 92% | 83% | 451 | 0 | 802 MB |
| The same, values kept apart | B, 200, 15 s | | 62 | | 55 | 56 | | 88% | 86% | 478 | 0 | 797 MB |
| **1 s, oldest sooner** | C, 200, 15 s | | 54 | | 56 | 55 | | 100% | 83% | 324 | 0 | 779 MB |
| **1 s, oldest sooner** | A, 200, 25 s | 41 | 44 | 42 | 37 | 35 | 34 | 83% | 76% | 605 | 31 | 863 MB |
| **1 s, oldest sooner** | B, 200, 25 s | 40 | 41 | 35 | 40 | 38 | 31 | 97% | 80% | 561 | 16 | 919 MB |
| **1 s, oldest sooner** | C, 200, 25 s | 43 | 48 | 33 | 45 | 44 | 36 | 95% | 88% | 423 | 1 | 909 MB |
| **1 s, oldest sooner** | C, 140, 25 s | 31 | 44 | 40 | 38 | 34 | 29 | 86% | 75% | 261 | 0 | 847 MB |
| **1 s, oldest sooner** | A, 280, 40 s | | 43 | | 39 | 42 | | 92% | 74% | 1,231 | 332 | 911 MB |

\* Before the script ran each agent's short first task ahead of the steps. That flatters commits.

The slow signal refused new transactions while the smoothed wait of reads was above 8 ms. It was not clearly better,
and was left out. The longer hint was kept because it more than halves the refusals; it shows no clear gain in commits.

- **80% holds in commits at the heaviest step, with little to spare**: 83 to 100% in six runs of the chosen build.
  But one step of three shares, which is 3.3 times that run's peak, landed 69%. And reads are at 74 to 88%, so a
  longer surge may well settle below 80%.
- **Recovery is not complete within a minute.** Two shares afterwards land 78 to 102% of what they did before, and one
  share 78 to 91%. With no surge, two shares landed 41, 40, 41 and 41 in four steps running, so time alone does not explain it.
  The held shares' open transactions might; that was not tested.
- **A Begin can still starve.** The failed attempts are probably Begins refused for 30 s; their kinds were not recorded.
  Coming back sooner favours the oldest, but it is no queue.
- **No wrong answers** in any run that got to its verdict. `mews chaos --addr` beside six shares of 200 checked 45,817 calls
  and 942 commits, with no violation. It injected no faults. The shares landed 33 a second meanwhile, with 198 failed attempts.

**Where the CPU goes.** Nine nodes' profiles look the same at two shares and at six: compactions and flushes 25% and 26%,
system calls 18% and 18%, serving reads 17% and 17%, growing stacks 3% and 4%, and the gates 1% and 2%. My guess that
the tick was dear was wrong. The same CPU serves fewer reads, and no one function accounts for it. The one run with no gates lost nothing, so the pacing is the likeliest cause.
Its price there was a slowest commit of 1,180 ms, against 123.

**The neighbours**, from `bench/neighbours 40 50000 1000`. Alone, the 40 land 8.8 to 9.0 a second.

| Build | Beside an import | Read p99 | The import | Beside a greedy client | Read p99 | The greedy client |
|---|---|---|---|---|---|---|
| Hint of 250 ms | 5.3 | 78 ms | 21 s | 5.0 | 47 ms | 33 |
| **1 s, oldest sooner** (2 runs) | 5.3, 5.2 | 64, 70 ms | 20, 21 s | 4.6, 5.3 | 47, 49 ms | 38, 41 |
| The same, no compression | 5.7 | 57 ms | 18 s | 5.8 | 28 ms | 51 |
| The same, values kept apart | 6.4 | 53 ms | 15 s | 6.0 | 28 ms | 51 |

During an import, compactions and flushes take 47% of a node's profile, most of it in Snappy, and pass no gate. Keeping
values of 1 KiB or more out of Pebble's tables halved that, to 23%. It looks worth having, but it is one run, and was not
tested under faults, so it is not in. It gave back only a third of the agents' loss: compaction is one cause, not the whole.
