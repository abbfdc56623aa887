# Losing half of what the ideal store loses

The goals: on `fleet`, lose at most 0.55 of what the ideal store loses, with stretch p99 at most 3 in every class; and land a
15-minute task of 2,000 reads within three times its think time. `bench/contention` makes such runs. These were on 8-core
virtual machines, each holding three nodes and the bench, at 15 to 40 commits a second. None had a wrong answer, a false
conflict or an error. Each was run once.

## Choosing the speedup

A task's 210 calls and its commit take 0.1 to 0.2 s, about half a percent of its time, and a speedup multiplies that. At low
sharing the whole allowance is under 3%, so the speedup decides the result. But long tasks need about an hour of the trace's
time. So the runs last 28 minutes, at speedup 1 or 2, and land 100 to 160 long tasks each.

## `fleet`

| Sharing | Agents × speedup | Lost | Ideal store | Ratio | Stretch p99: first | short | medium | long | Commit p99 |
|---|---|---|---|---|---|---|---|---|---|
| low | 704 × 1 | 2.27% | 5.15% | **0.44** | 1.55 | 1.70 | 1.96 | 1.64 | 36 ms |
| low | 200 × 2 | 3.34% | 6.05% | 0.551 | 1.54 | 1.71 | 1.87 | 1.99 | 40 ms |
| medium | 304 × 2 | 9.83% | 22.52% | **0.44** | 1.99 | 2.01 | 2.42 | 2.10 | 0.5 s |
| high, 60 min | 600 × 1 | 19.69% | 36.66% | **0.54** | 2.01 | 2.56 | 2.73 | 2.70 | 16 s |
| high | 352 × 2 | 19.72% | 35.75% | **0.552** | 1.99 | 2.65 | 2.995 | 2.59 | 8.6 s |
| high | 120 × 4 | 20.84% | 37.21% | 0.56 | 2.04 | 2.64 | 2.67 | 2.55 | 4.3 s |
| high, 25 min | 72 × 2 | 21.29% | 36.60% | 0.58 | 1.93 | 2.69 | 3.27 | 2.67 | 11 s |

At real think times low and high meet the goal, and medium does even at speedup 2. **There low and high just miss it**, and high's
medium tasks sit on the limit. A model with no
latency gives 0.49 there over two hours, and no [reservation policy](reservations.md) that also lands `sweep` did better than 0.48.
By estimate, doubled latency is 0.02 to 0.03 of the gap; the rest has not been traced. Commit p99 includes waiting for reservations.

At the default speedup of 10 the goal is out of reach: a 50-second run at high sharing gave 0.67, and latency alone is then more
than the allowance at low.

## Each aid's share

Speedup 2. High had 72 agents for 25 minutes. Low and medium had 80 for 28, on an overloaded machine that added about 4 points
to every figure, so only their differences mean anything. A first try at high, with nine runs on a machine, saturated it and was stopped.

| Lost time | low | medium | high | Worst stretch p99 at high |
|---|---|---|---|---|
| the ideal store | 6.6% | 21.3% | 36.6% | |
| `--plain` | 10.2% | 25.0% | 36.6% | 8.0 |
| only reserve | 10.3% | | 36.4% | 5.0 |
| only notice | 9.8% | 20.1% | 31.1% | 7.9 |
| only follow | 8.0% | | 27.5% | 6.2 |
| follow and notice | 6.8% | | 23.5% | 5.3 |
| all | 6.5% | 14.2% | 21.3% | 3.3 |

Added in that order, follow gives 59% of the gain at both low and high, notice 32% and 26%, and reservations 10% and 14%.
Retry gives none: no `fleet` run had a single one, since its conflicts are on what was read while thinking.

## `sweep`

The long task reads files of 16 short agents. Both pairs ran at speedup 4, with and without reservations (`--only notice,follow`).

| Short agents, and length | Reservations | Long tasks landed | Their worst stretch | Short tasks' lost time | Their stretch p99, and worst |
|---|---|---|---|---|---|
| 72, for 28 min | on | 6 | **1.41** | 24.5% | 2.52, 31 |
| | off | 0, after 97 aborts | | 12.3% | 2.01, 3.9 |
| 200, for 5.5 min | on | 1 | **1.12** | 8.1% | 1.90, 32 |
| | off | 0, after 25 aborts | | 6.0% | 1.90, 2.8 |

The goal is met. The first pair shared one overloaded machine, and its 12 points are about nine agents waiting at any time: some
three hours of short agents' time for each long task. The second pair understates the cost, because its run without reservations
had a machine with twice the latency.

The cost is set by how many agents write what the long task has read, for each waits until it lands. The worst case is all of
them. In a hand-made trace whose 20 short agents only ever edited such files (speedup 20, on a busy machine), the long task
landed in 1.3 times its think time, and they lost 73% of their time, with a stretch p99 of 39.
