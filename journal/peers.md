# Giving PostgreSQL and etcd their best

A lead over a badly run peer is worth nothing. This is what was tried before `bench/compare` settled on its
settings. All figures are from a 32-core AMD EPYC virtual machine, with PostgreSQL 15.18 and etcd 3.7.5,
100,000 files, 64 workers, three replicas that sync, and TLS 1.3 with AES-128-GCM. CPU is the servers', in ms a task.

## The sweep

Each row is one run of 10 s after 3 s of warm-up, with 8 cores for the servers and 8 for the client. The two peers
ran at the same time on different cores and one disk, so commit times are left out. **Repeats of one setting
differ by up to a quarter, which is more than most settings do.** The sweep rules out a large loss, and no more.

| PostgreSQL | Tasks/s | CPU | Disk KiB a task | False aborts |
|---|---|---|---|---|
| **Content in lz4, out of line** (three runs) | 338-406 | 19.4-22.5 | 620-642 | 0 |
| `EXTERNAL`: out of line, uncompressed (two) | 335-411 | 19.2-23.4 | 1,200 | 0 |
| `EXTERNAL`, `wal_compression = lz4` | 342 | 22.9 | 1,186 | 0 |
| `MAIN`: in line, uncompressed (two) | 340-402 | 19.6-22.5 | 1,290 | 19-22 |
| `MAIN`, `max_pred_locks_per_page = 2` | 419 | 18.6 | 1,255 | 24 |
| `PLAIN` | 274 | 26.2 | 1,291 | 22 |
| `wal_compression = lz4` | 356 | 22.2 | 638 | 0 |
| `max_pred_locks_per_page` 2, 10 (not 1,000) | 352, 398 | 22.2, 19.9 | 623, 600 | 1, 0 |
| `max_pred_locks_per_transaction` 512 (not 4,096) | 353 | 22.4 | 613 | 0 |
| `commit_delay` 200, 1,000 us | 385, 337 | 20.5, 23.3 | 596, 582 | 0 |
| `wal_sync_method = open_datasync` | 388 | 20.3 | 719 | 0 |

| etcd | Tasks/s | CPU |
|---|---|---|
| **GOMAXPROCS 3, GOGC 400**, commits at the worker's member (three runs) | 201-258 | 25.9-32.3 |
| **Commits sent to the leader** | 246 | 27.5 |
| GOMAXPROCS 4, 8 | 158, 168 | 40.7, 37.9 |
| GOGC 100, 800 | 218, 217 | 30.2, 29.9 |
| Four connections to each member | 225 | 31.7 |
| Listings from empty keys of their own | 197 | 33.0 |
| The same, and compares on those keys, with GOMAXPROCS 2, 3, 4, 8 | 197, 217, 218, 218 | 26.6, 30.1, 30.6, 30.0 |
| `--backend-batch-interval=1s` | 238 | 28.4 |
| `--snapshot-count=100000` | 197 | 34.1 |

etcd's commit compares the revision of each file that was read, and of one key for each directory listed. A
worker takes its revision from a linearizable read at the member that it then reads from, so that member cannot lag it.

## Whole runs

One each of 60 s after 30 s, alone on the machine, with the servers on 8 cores.

| | Tasks/s | CPU | Read p99 ms | Commit p99 ms | Disk GB | False aborts |
|---|---|---|---|---|---|---|
| **PostgreSQL, lz4 out of line** | 373 | 20.1 | 2.7 | 180 | 13.5 | 0 |
| PostgreSQL, in line | 379 | 18.6 | 2.6 | 209 | 25.5 | 41 |
| **etcd** | 169 | 36.0 | 11.7 | 167 | 9.8 | 0 |

Content stays out of line: as many tasks a second, a lower commit p99, half the writing and no aborts. In line
may cost 8% less CPU, so a lead over PostgreSQL has to be wider than that to count. etcd does worse here than in
the sweep, whose runs ended before its first compaction.

## What TLS and pinning cost

Runs of 8 s, alone on the machine, as tasks/s and CPU. An earlier set-up had reached 574-661 and 14-17 with
PostgreSQL on all cores, and 8.3-8.8 ms on two; with etcd, 308-347 and 34-38, and 18-19 ms.

| Servers' cores | PostgreSQL | PostgreSQL without TLS | etcd |
|---|---|---|---|
| All 32, unpinned | 854, 21.4 | 997, 17.3 | 260, 32.6 |
| 8 | | 503, 15.4 | |
| 2 | 121, 16.4 | 158, 12.6 | 90, 21.7 |

TLS costs PostgreSQL about 4 ms a task. That accounts for the gap on all cores, but only half of it on two.
The rest, and etcd's lower rate, are not explained.
