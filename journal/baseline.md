# The baseline

The first whole version is tagged `baseline`: `1baa5a8df42d131b3a322fddd9e54164e2386f8f`. All later speed work is
measured against it. It is the plain design: one unary gRPC call for each read, to any node, which forwards it if it
has no replica; one Pebble store for logs and state; content compressed only by Pebble.

Six runs of each, on an otherwise idle virtual machine with 32 AMD EPYC cores, everything on loopback. Ranges are
over all six. No run had a wrong answer, a false conflict or an error.

| | `bench/run 6 --workload fleet --agents 440 --duration 60s` | `bench/run 3 --workload peer --duration 30s` |
|---|---|---|
| commits a second | 97.8 to 99.7 | 166 to 191 |
| reads a second | 20,500 to 20,800 | 33,300 to 38,300 |
| read p50, p99 | 1.2 to 1.3 ms, 8.0 to 9.2 ms | 1.2 to 1.4 ms, 5.8 to 6.8 ms |
| commit p50, p99 | 14 to 17 ms, 35 to 47 ms | 12 to 15 ms, 31 to 36 ms |
| server CPU a task | 157 to 169 ms | 53 to 62 ms |
| client CPU a task | 47 to 52 ms | 19 to 23 ms |
| lost time (the ideal store's) | 13.4% to 14.9% (3.2%) | |
| the same, counting unfinished thinking as lost | 24.4% to 25.7% (16.0%) | |

Thinking is sped up ten times and reads are not, so most of the lost time here is 200 reads of 1.3 ms in a task of 4 s.

At 440 agents it falls just short of 100 commits a second, because that is all they offer once their reads take time.
With 480, for 45 s, alternately with the version that added placement, collection and admission (`930878e`):

| | Commits a second | Reads a second | Read p99 | Commit p99 | Lost (ideal 3.7%) | Server CPU a task |
|---|---|---|---|---|---|---|
| `baseline` | 105.8, 106.1, 106.4 | 22,000 to 22,200 | 10.0, 9.0, 8.5 ms | 45, 40, 40 ms | 15.4, 15.2, 14.9% | 162, 157, 158 ms |
| `930878e` | 108.4, 108.9, 109.1 | 22,600 to 22,800 | 6.7, 6.2, 6.0 ms | 40, 43, 43 ms | 13.1, 12.7, 12.5% | 157, 157, 158 ms |

**CPU depends on the machine more than I expected.** On 8 cores the same six nodes spent 38 ms on a peer task, and
about 70 ms on a fleet task. I guessed that 32 idle threads in each process were to blame. But `930878e` shares the
cores out among the nodes, and spends the same, so I do not know why.
