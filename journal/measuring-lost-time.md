# Measuring lost time in a run that ends

Lost time is simple to define and easy to bias, because a 15-minute task is long beside any benchmark run.
All figures here are the ideal store's, on `fleet`, so they owe nothing to the cluster.

## Attempts that are open at the end

Read literally, the definition loses every attempt that has not landed when the run stops. At low sharing, with
400 agents:

| Trace time | Open thinking counted as lost | Left out of both sides |
|---|---|---|
| 10 min | 16.1% | 4.0% |
| 1 h | 7.2% | 5.1% |

In the shorter run three quarters of the first figure is the cut-off itself. No store can win that part back, so it
would hide any gain. Leaving out unfinished *tasks* altogether would err the other way, and would hide starvation.
So only the open attempt's thinking is left out: earlier attempts and all waiting are lost. The literal figure is
reported beside it, as `lost_time_at_most`.

## Calibrating sharing

The first `fleet` gave every class of task the same share of reads of teammates' files. I expected the loss to
settle within minutes. It kept climbing for hours, as agents piled up in long tasks that kept failing:

| Medium sharing | 10 min | 1 h | 4 h |
|---|---|---|---|
| Same share for all classes (2% of reads; a file in 2% of its owner's commits) | 7.6% | 18.8% | 25.7% |
| Long tasks at an eighth of the share (3.5% of reads; 4% of commits) | 17.9% | 21.6% | 24.4% |

The second is kept, since a level of sharing should mean much the same in a one-minute run as in a long one. The price
is an assumption that favours long tasks. They still suffer: over 4 hours their p99 stretch is 5.8, 11.0 and 12.0 at
the three levels.
