# Collection, and what a large tree costs

Every rewrite leaves a version behind, every large file leaves chunks, and every transaction leaves an
outcome. Thousands of transactions stay open for minutes, and none tells the servers that it exists. The
garbage has to go without them, and the disk has to come back.

## The design

Everything goes by age. `Clock.Floor` is the retention ago, less a margin for cluster time that runs fast
or jumps with a new oracle. A read below a shard's floor gets `expired`.

- **Versions** (`shard/collect.go`). A shard's leader proposes a new floor only when the change index has
  something below it, so a quiet shard stays quiet. Each change names the version that it superseded, so the
  cost follows the writes and not the tree. One command takes about 1,000 keys.
- **Chunks and outcomes** (`steward/sweep.go`). Four times in each retention period the steward raises every
  floor, notes the chunks that manifests name, and drops the others unless they have been touched since. It
  forgets outcomes that are old and below every intent. Such an ID gets `forgotten`.
- **Space** (`replica/groom.go`). Deleting only writes tombstones. Once a replica has freed half as much as it
  holds, and 4 MiB at least, it compacts its own range.

## Churn

```sh
bench/experiment churn -periods 5 >open.txt
bench/experiment churn -periods 5 -open 0 >none.txt
gnuplot -c bench/churn.gnuplot open.txt none.txt >docs/churn.svg
```

Three nodes on an 8-core virtual machine keep versions for 45 s. They hold 202 MiB of random bytes: 21,000
files of 4 KiB and 40 of 3 MiB. Twenty commits a second each rewrite 10 files, and make 10 and remove 10 in
one directory of 1,000. A large file is replaced every 2 s. So the bound, three replicas of twice the live
data and of one window's writes, is 1,626 MiB. Once a second a snapshot is first read at 99% of the retention.
At the end everything is removed, and the cluster is left idle.

![Disk, memory, commit latency and listing time under churn](../docs/churn.svg)

| From 60 to 225 s, median of samples | 4,000 open | None open, same reads |
|---|---|---|
| Disk (and its peak) | 1,167 MiB (1,565) | 1,172 MiB (1,371) |
| Memory of the largest node | 301 MiB | 302 MiB |
| Commit p50, p99 | 8.2, 41 ms | 7.0, 32 ms |
| Listing, by thirds of that time | 29, 26, 28 ms | 27, 28, 28 ms |
| Late reads refused, and other failures | 0 of 225, and 0 | 0 of 226, and 0 |

The listing slows from 6 ms for one retention period, as some 10,000 dead names gather, and then no further.
Commit latency wanders between 5 and 16 ms within a run, so one pair of runs cannot show whether that gap is real; in
an earlier pair, on two machines, it was the other way round. A minute after the mass delete the disk was down
from 617 MiB to 1. That is Pebble's count, which leaves out the 71 MiB that a node reserves for its log.

A first control made no reads and ran on another machine. It used 50 MiB less memory, a gap that went with the
same reads on the same machine. One of its samples, 1,674 MiB, was over the bound.

### The first run missed, and collection was not to blame

Disk levelled off at 2,300 MiB, and stayed at 1,142 MiB after everything had gone. A node's tables were then
1 MiB, and its six write-ahead logs 423 MiB: Pebble keeps old logs to reuse them, at a memtable's size each.
Two runs of each remedy, on the `peer` workload with 16 agents:

| | Logs on a node | Tasks/s | Server CPU a task | Commit p99 |
|---|---|---|---|---|
| As it was | 423 MiB | 152, 146 | 28.3, 29.4 ms | 16.5, 16.5 ms |
| Memtables of 16 MiB, not 64 | 71, 89 MiB | 121, 121 | 40.4, 40.2 ms | 22.4, 19.3 ms |
| **No reuse of logs** | 71 MiB | 147, 151 | 29.4, 28.5 ms | 19.8, 18.1 ms |

Smaller memtables were the first guess, and cost 40% more CPU. Without reuse, each sync also grows a file. That
shows in the tail here, and may show more on a disk whose syncs are slow.

### Still wrong

Shards never merge, and churn keeps splitting them: 15 became 39 in six periods, for the same data. Even the
mass delete split four, since a node's share shrank before their own garbage went. The count of freed bytes is
in memory, so garbage from just before a restart waits for Pebble's own compactions.

## Timestamps

`go test ./internal/node -run - -bench Snapshots` runs three nodes in one process, joined by sockets and
Raft. Snapshots a second on 32 cores, in two runs:

| Callers | From the nodes' clocks | Mean wait | Through `Begin`, over gRPC | Mean wait |
|---|---|---|---|---|
| 1 | 1,803; 1,754 | 0.6 ms | 1,071; 1,113 | 0.9 ms |
| 64 | 55,306; 57,352 | 1.1 ms | 23,375; 23,134 | 2.8 ms |
| 4,000 | 362,097; 343,371 | 11 ms | 104,429; 104,812 | 38 ms |

## Sixty nodes and two million files

`bench/experiment scale` loads 100,000 files of 1 KiB, measures, grows the tree to 2 million, and measures again. Each
phase is 20 s: idle, then 4,000 reads a second from all over the tree, then 50 commits a second of 20 files. CPU is
all nodes', above idle. The machines are virtual, and waking a thread is dear there, so compare only the ratios.

| | Idle node: median, most, steward | Read: CPU, p50 | Commit: CPU, p50, p99 |
|---|---|---|---|
| 32 cores, 100,000 files | 2.1, 2.9, 3.7% | 2.06, 1.8 ms | 44, 7.0, 12 ms |
| 32 cores, 2 million | 3.1, 7.0, 4.5% | 2.40, 2.1 ms | **398, 89, 338 ms** |
| 8 cores, 100,000 | 1.3, 2.2, 2.7% | 1.11, 1.2 ms | 28, 5.2, 11 ms |
| 8 cores, 2 million | 1.9, 4.2, 3.2% | 0.98, 1.0 ms | **116, 37, 219 ms** |
| 8 cores, fixed, 100,000 | 1.1, 1.7, 1.8% | 1.07, 1.0 ms | 20, 3.6, 7.8 ms |
| 8 cores, fixed, 2 million | 2.1, 2.5, 3.1% | 1.13, 1.4 ms | 25, 4.4, 27 ms |

At first, commits missed by far. Nothing in their path grows with the tree, and nine nodes with as much data each did not
show it. A profile of all 60 had half the CPU in compactions, and the steward's log had 207 moves in 20 s. A commit
is a lump of load on one shard, so a light load is uneven by chance, and the balancer chased that. A move costs as
much as the shard holds. Load now counts only once some node carries 400 reads' worth a second. That is a threshold
and not a cure: nobody has measured how much the balancer chases above it.

Six later runs on a quiet 32-core machine all have that fix. They took turns, before and after unused links
learned to doze ([quiet-groups.md](quiet-groups.md)). A pair is milliseconds at 100,000 files and at 2 million, with its ratio.

| Run | Idle at 2 million: median, most, steward | Read CPU | Read p99 | Commit CPU | Commit p99 | Rename 50,000, list 100,000 |
|---|---|---|---|---|---|---|
| Before 1 | 3.4, 7.2, 4.6% | 1.97, 1.98 (1.01) | 2.92, 3.42 (1.17) | 38, 27 (0.70) | 9.4, 11.3 (1.20) | 6.45, 0.49 s |
| Before 2 | 3.8, 7.8, 5.4% | 2.04, 2.15 (1.05) | 3.00, 3.71 (1.24) | 36, 34 (0.95) | 9.4, 10.4 (1.11) | 6.95, 0.77 s |
| Before 3 | 4.5, 9.9, 6.4% | 2.10, 2.21 (1.05) | 3.61, 4.17 (1.16) | 56, 34 (0.61) | 12.3, 10.1 (0.82) | 7.45, 0.98 s |
| After 1 | 2.6, 6.6, 6.0% | 1.99, 1.96 (0.99) | 3.03, 3.07 (1.01) | 37, 26 (0.71) | 10.4, 8.6 (0.82) | 3.94, 0.32 s |
| After 2 | 2.5, 4.7, 2.9% | 2.00, 2.07 (1.04) | 2.96, 3.17 (1.07) | 40, 33 (0.82) | 9.8, 9.9 (1.01) | 3.06, 0.64 s |
| After 3 | 3.0, 7.8, 6.2% | 2.22, 2.23 (1.00) | 3.37, 3.59 (1.07) | 45, 31 (0.69) | 12.5, 12.0 (0.96) | 3.89, 0.69 s |

In every run, CPU above idle and p99 at 2 million files are within 1.25 times those at 100,000. With idle CPU counted in, a commit
costs 1.15 to 1.51 times as much before, and 1.13 to 1.28 after. The one fixed run on 8 cores had worse tails, 3.4 times
for commits and 1.8 for reads, and has not been repeated.

Idle nodes are still too busy. The median node went from 3.8% of a core to 2.6%, but the busiest was over 3% in
every run, and the steward in two of the three. For those two, the ranges before and after overlap. At 100,000 files and some
200 shards, no node now takes over 2.5%; 2 million files make some 720 shards.

Those runs had a bug that kept waking the links ([bugs found](bugs-found.md)). One run after its fix, on a busy machine of 32 cores,
gave 2.4% at the median, 2.8% at most and 3.6% on the steward, which also holds the oracle and surveys all sixty.

The rename and the listing ran amid 4,000 reads a second. No read failed, but during the rename their p99 rose to
between 51 and 63 ms before, and between 17 and 24 ms after. Nobody has looked into why the rename got faster.
