# A read that touches neither the store nor gRPC

**The problem.** The peer task cost 53 to 62 ms of server CPU, about three times PostgreSQL's, and 210 of its 212 calls are
reads. The profile was flat: Pebble's seeks, system calls, allocation, the scheduler. An [earlier stream](one-stream-for-small-calls.md)
had saved 6%. The lesson was that no single layer would do: the common read had to skip all of them.

**What a read now does.** One goroutine takes a batch of questions off a socket, finds each answer ready-encoded in
memory, and writes them back together. Anything else becomes an ordinary call, so the fast path needs no logic of its own
for waiting, and can only give up.

- *Heads*: each node keeps the newest version of recently read files, and listings. A landing replaces a head before its intent
  leaves the view, so there is no invalidation protocol: the rule that already made the store safe to read makes memory safe.
- *Hints*: an answer that took a detour says where the replicas are, as a depth in the asker's own path. Shard boundaries would be
  learnt sooner, but they are names, which a narrow token must not see.
- *Issued*: `Begin` returns a proof that its snapshot exists, so another node need not ask the oracle.
- Validation of a shard on which nothing has landed since the snapshot is one comparison.

**A gRPC stream, or a socket of our own?** Both were built. `bench/compare --only mews`, 20 s after 20 s, on 8-core virtual machines
with 4 cores for the servers. One run each; the machines differ by 15% from run to run.

| | Tasks/s | Server ms | Client ms |
|---|---|---|---|
| PostgreSQL | 403 | 9.7 | 5.6 |
| A gRPC stream (`96a4dc5`), with 2 or 4 threads a node | 277, 346 | 11.9, 9.9 | 7.0, 6.0 |
| A *line* (`259406d` less the next row), the same | 436, 410 | 7.4, 8.6 | 4.8, 5.7 |
| And larger table writes, paced syncs, leaders balanced by load (30 s) | 516 | 6.4 | 4.5 |

The third row also has heads in one allocation each, and measures shards less often, so not all of its gain is the socket's. A read on
a gRPC stream is handed between goroutines six times there and back, and on a line once. With 64 agents who each wait for their
answer, that latency capped the rate while cores stood idle. The line costs 400 lines and a second connection. It does nothing that
`Read` cannot, so a client opens one only after eight reads, and does without it if it fails.

**Wrong guesses.**
- That natural batching would be enough. A question now waits for the receipt of those before it, if the node is near.
- That replication's frames were worth pacing too. Half a millisecond between them saved about 1.5% of the profile, and was dropped.

**Not built.**
- *Reading ahead.* It would make the peer task look better than any other change, but that task is defined as single reads.
- *Leases in timestamps*, under which a leader could skip its read index without trusting a clock. They would help only
  leaders, and only shards that are asked many times a second. A real fleet's are not.
