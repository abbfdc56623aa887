# Placing shards

**The problem.** Nobody should cut shards or move replicas by hand. Bytes and load must even out when nodes join,
a hot directory must not stay on three nodes, and a dead node must be replaced, all while agents work.

**The design.** Each replica gauges its own size and load. The steward, beside the system shard's leader, asks
every node once a second, and `placement` turns that picture into orders: repairs, then splits, moves and
hand-overs of leadership. A shard is split while it is more than an eighth of a node's share, so there are always
pieces small enough to deal out. Bytes, load and replicas are reconciled by one number, the sum of their squares
as multiples of a fair share, and a move must lower it by a margin. A node takes in two replicas at a time, and
sends 32 MB a second.

## Measured

All nodes and the bench shared one 8-core VM. The load is 120 `fleet` agents, about 29 commits and 6,000 reads a
second, well within what that machine holds. No run had a failed task or a wrong answer.

`bench/grow` goes from 3 nodes to 12. The figures are the emptiest and the fullest node, against the mean:

| | Within 25% after | Bytes at the end | Load | CPU |
|---|---|---|---|---|
| Shards rest 20 s | 80 s | 98-104% | 83-115% | not measured |
| Shards rest 6 s | 30 s | 95-105% | 85-118% | 81-123% |
| The same again | 30 s | 94-103% | 84-120% | 80-129% |

Agents do notice it. Read p99 went from 2.0 ms to 12 ms over the 70 s of the second run, and to 41 ms in its worst
second. Nine nodes are filled at once there, from the same eight cores.

`bench/hotspot` aims 3,800 reads a second at one flat directory of 2 MB, on 9 nodes. With the long rest it stayed
on three nodes for 80 s. With the short one all nine served it after 30 s, and after 40 s they had 87-114% of the mean.

`bench/repair` kills one node of six, which holds 430 to 480 MB, with `--repair-after 5s`:

| Run | Whole again after | Read p99 before | From death to repair | While copying |
|---|---|---|---|---|
| 1 | 21 s | 2.4 ms | 3.7 ms | 4.4 ms |
| 2 | 22 s | 2.3 ms | 3.6 ms | 3.8 ms |
| 3 | 21 s | 2.8 ms | 3.5 ms | 3.7 ms |

That is inside twice the usual, but not by much. With two nodes to a zone, the survivor must take everything.

`bench/zone` takes away the zone that leads the system shard, three times in each way. Over two runs:

| | Longest gap between commits | Slowest commit |
|---|---|---|
| SIGSTOP | 1.03 to 1.17 s | 0.98 to 1.31 s |
| SIGKILL | 0.25 to 0.37 s (0.26 s with no fault) | 0.12 to 0.23 s, and once 1.41 s |

## What I got wrong

- *A shard must rest 20 s after any change, for its load to settle.* It needed that only because a new replica's
  moving average climbed from zero. A hot shard is halved several times and then moved a replica at a time, and
  rested after every step. The gauge now divides by the time that it has really seen.
- *A short rest has no price.* One 32 MiB commit now looked like a hot spot, and under the race detector it
  outlasted its timeout again and again. Bulk writes no longer count as load. The figures above are from before that.
- *Any replica of the system shard can hand out the map, so ask the nearest.* A node drained of its system replica
  need never apply its own removal, and went on asking itself. Only a newer map would have told it to drop that
  replica, so `mews node remove` hung with three left, for the two minutes until the test gave up. The map now
  comes from a replica picked at random.
- *After a silent node, the next address will do.* The bench passed, because it shares one client and its
  addresses alternate between zones. A new client whose list had a long run of silent nodes waited for each in
  turn, and gave up after 30 s. After one silence it now probes four nodes from all round the list.
- *Everyone hears of a removal soon enough.* `mews status` straight afterwards showed the node as down.
- *The median of each second's p99 will do for a stretch of time.* For the first repair it said 1.3 times the
  usual, and hid the worst of the copying. The timeline now carries the counts, and p99 is taken over all of them.

## Not shown

Shards never merge, so a hot spot that moves on leaves its cuts behind. One hot file cannot be split, and stays on
its three replicas. Nothing here ran with more than 12 nodes, or with shards near their largest size.
