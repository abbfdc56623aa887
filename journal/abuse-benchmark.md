# Measuring what one bad agent costs the rest

**The problem.** Scripts showed that single requests could kill a node, but not what the other agents lost, and a fix
that only refuses politely could still leave them starved. `bench/abuse` measures the victims.

**Choices.** Each abuse gets a new cluster, so one node's death does not spoil the next row. The abuser sends requests
that are encoded once, so its own CPU is no limit, and sends no deadlines. The fleet has one identity, which is the
hardest case for fair shares. Two things would flatter a result, and both are guarded against: harm that lasts into a
later quiet window, and a machine so busy that the quiet fleet is already slow. The second was found by running beside
other work, where the quiet p99 rose from about 15 ms to 100.

**Before any defence**, with two cores a node and one abused window of 9 s:

| Abuse | Rate kept | Commit p99 | Nodes dead |
|---|---|---|---|
| none | 99% | 0.7x | 0 |
| huge-request | 12% | 64x | 3 |
| globs-retry | 9% | 79x | 0 |
| deep-paths | 77% | 14x | 0 |
| million-reads | 84% | 62x | 1 |
| unread-lists | 96% | 27x | 1 |
| swap-checks | 4% | 256x | 0 |
| revoked-search, with a cheaper pattern than now | 84% | 10x | 0 |
| connections | 10% | 4x | 0 |
| chunks | 47% | 38x | 0 |
| reserve-tree, forged-age, forged-topics | 7%, 7%, 4% | about 1x | 0 |
| poison | 97% | 1.8x | 0 |

Under reservations p99 does not move, because a commit that never ends is never timed. So both figures are needed.
