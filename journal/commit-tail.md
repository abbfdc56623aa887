# The slowest commits waited for a file to be deleted

**The problem.** On the peer task the commit p99 was 67 to 94 ms, no better than the peers'. We had blamed [pairs](fewer-messages.md), with which it rose.

**How we knew.** A throwaway patch logged each commit's steps, each sync of the log, Pebble's events and Go's collections. In two runs of 25 s:

- The median commit took 8 ms, the p90 13, and the p99 69 and 87. The slowest spent most of it in *prepare*, their first write.
- They came in three bursts a run, each of about 64 commits: one for every worker. Three bursts are 1.7% of the commits.
- Each burst came at the end of a flush, when syncs that usually take 1 ms took 40 to 128, on all three nodes.

After a flush Pebble deletes the log that it has emptied, up to 256 MiB. The disk is ext4, mounted with `discard` and without a journal, and
syncs wait while it frees that much. With no mews at all, deleting such a file held up another file's `fdatasync` for 42 and 46 ms.
Cutting it down by 4 MiB at a time held that up for 11 and 9.

**What changed.** A node unlinks a file, and then shrinks it by 2 MiB every 2 ms ([remove.go](../internal/node/remove.go)), on Pebble's
goroutine for deletions. A file that has another name is left whole. `bench/compare --only mews`, 25 s after 20 s, in turn:

| | Tasks/s | Server ms | Commit p99 ms |
|---|---|---|---|
| Before (`a64b3b3`) | 404, 388, 433, 446 | 12.2, 12.8, 12.6, 12.1 | 33, 36, 117, 95 |
| **In steps** | 473, 462, 462, 433 | 11.8, 12.0, 11.9, 12.8 | 20, 23, 26, 32 |

The gains in tasks and in CPU are within the noise. Against the peers, in four more rounds of the same length:

| | Tasks/s | Server ms | Commit p99 ms |
|---|---|---|---|
| **mews** | 280, 441, 431, 390 | 15.0, 12.6, 12.8, 12.8 | 22, 24, 28, 29 |
| PostgreSQL | 376, 376, 392, 414 | 20.1, 20.9, 20.1, 19.0 | 165, 82, 76, 68 |
| etcd | 180, 227, 211, 229 | 34.2, 27.6, 29.6, 27.1 | 387, 48, 76, 66 |

**The other options** ran, traced, on a host so busy that only the slowest sync can be compared, and it does not tell them apart.

| | Tasks/s | Commit p99 ms | Slowest sync, ms | Kept |
|---|---|---|---|---|
| 2 MiB every 2 ms | 203, 165 | 38, 50 | 27, 26 | yes |
| 1 MiB every 4 ms | 147 | 56 | 27 | no: it frees at most 250 MiB a second |
| 8 MiB every 8 ms | 171 | 45 | 28 | no |
| 2 MiB, and recycled logs | 364, 136 | 28, 48 | 14, 28 | no: they [take room](content-written-once.md) however little is stored |

**What it costs.** Space comes back at no more than 1 GiB a second, and a node that stops waits for its deletions. A disk that does not
discard probably never had the stall; we measured no other kind.

**Wrong guesses.** Pairs, the admission gate, waits on intents, hedges and the planner: none was changed, and the tail went. Go collects
about four times a second over the three nodes, nearly always with no slow commit. Why the p99 was lower before pairs we did not test;
with so few bursts in a run, it swings from 33 to 117 ms on the same code.

**One more thing that the trace showed.** In some runs one or two nodes coordinated every commit, and those runs landed the fewest tasks. The SDK passes
over a replica that is clearly farther than another, by the quickest round trip on its line. The first is the handshake, and a replica that was passed over
for a slow one was never measured again. In 3 of 6 runs on one busy machine, a node 25 microseconds away stayed at 1 to 5 ms, and served a sixth to a quarter as much as the busiest.
Such a line is now pinged now and then, and 0 of 6 runs did that. It may also be why some of sixty nodes had a third of the others' load; that was not measured again.

In turn, 20 s after 15 s, the pings gave 451, 460, 474 and 479 tasks a second, against 442, 467, 416 and 396 without: the bad runs are what went. An earlier comparison
had them slower, at 417, 370 and 383 against 445, 450 and 385, but there only the new code ran after the peers, and on a busier host.
