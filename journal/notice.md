# Notice is pushed as a hint, and confirmed by a check

**The problem.** An agent should stop thinking as soon as it is doomed. But the servers keep nothing for an open
transaction, and there are 4,000 of them.

**Options.**

1. *Poll.* Each transaction calls `Check` once a second. It needs no new machinery, but every call validates 200
   reads again, and nearly every answer is no.
2. *Push a hint.* Chosen. A client streams what it has read to one node, which keeps hashes of the paths. Ten times
   a second that node hears from a hub what has landed, and tells whoever may be concerned to call `Check`.
   All of this is in memory, and losing it costs only time.

**Measured** with `bench/experiment notice -addr ... -window 15s`, on six 8-core virtual machines in three zones 2 ms
apart, and a seventh for the clients. 4,000 transactions are open. Each has read 160 to 200 files and reads one more
each second, and 100 commit each second. The modes alternate under one unbroken load. A delay runs from the
acknowledgement of the conflicting commit, and a notice counts as lost if it takes over 5 s.

| | Server cores: not listening | Listening | Mean cost | Delay p99, ms | Lost |
|---|---|---|---|---|---|
| One client | 10.64, 10.50, 10.03 | 11.57, 11.46, 10.52 | +8% | 244, 229, 228 | 0 of 1,123 |
| One client, again | 9.43, 11.27, 12.27 | 11.44, 11.44, 10.68 | +2% | 241, 256, 261 | 0 of 1,126 |
| 4,000 clients, one connection each | 10.07, 11.57, 10.79 | 11.18, 11.19, 11.07 | +3% | 279, 238, 228 | 0 of 1,125 |
| Polling, after each of the first two | | 13.63, 13.77 | +31%, +25% | 990, 979 | 0 of 521 |

So polling costs at least three times as much, and tells an agent four times later.

**How far to trust it.** Windows of the same load differ by more than listening costs: single pairs run from −13% to
+21%. Only the means say anything. In the first and third rows, a mistake in the experiment made up to 13% of the
commits abort in windows without listening, and 22% in the first with polling. The second row is without it.

**Not explained.** With 4,000 clients listening, read p99 rose from 12 ms to between 31 and 40. All were in one
process, and each wakes ten times a second, so the cause may be on that side. Commit p99 was over 200 ms in four of
the nine windows with listening, and in none of the nine without, although most windows of both kinds had a commit
of about 350 ms.
