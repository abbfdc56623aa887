# Two of three confirm a read

**The problem.** With [reads at hand](cheap-reads.md), a peer task still cost 15 ms where PostgreSQL's cost 20, and the profile was
flat: a third of it was system calls and waking threads, and no function of ours reached 3%. So we counted instead. A task caused 39
frames between nodes. Its 8.6 read indexes caused 18 heartbeats and 18 replies, more messages than its writes did.

**What changed.** Raft's leader asks every follower whether it still leads. Of three voters, any two are a majority. So a follower
that asks for a read index is itself the second voice, and the leader answers at once; a busy leader asks one follower, and the other
only after 8 ms of silence ([pair.go](../internal/replication/pair.go)). No clock is trusted, as it would be with leases.

`bench/compare --only mews`, 25 s after 20 s, servers on 8 of 32 cores, old and new in turn:

| | Tasks/s | Server ms | Commit p99 ms | Kept |
|---|---|---|---|---|
| Before (`fd1868f`) | 353, 328, 352 | 15.1, 16.3, 14.9 | 55, 43, 59 | |
| **Pairs** (`258f469`) | 369, 414, 429 | 13.4, 13.2, 12.9 | 88, 83, 92 | yes |

**What it costs.** The commit p99 rose by half. More tasks are in flight, and a leader that asks one follower no longer gets the
quicker of two answers; we did not tell these apart. ([The tail had another cause.](commit-tail.md)) It is still about half of the peers', and a quiet leader asks both.

## What did not help

Each was meant to save system calls. Rows with two sets of figures are before and after, in turn, as above.

| | Tasks/s | Server ms | |
|---|---|---|---|
| A line waits for those it has just answered, who will ask again (`a13a896`) | 361, 429, 350; then 290, 367, 312 | 14.8, 13.4, 15.2; then 15.1, 14.4, 14.0 | Larger batches, and idle cores |
| The TLS records of one write leave in one call (`5cb8489`) | 452, 410, 325; then 386, 375, 321 | 12.3, 13.5, 15.6; then 12.7, 14.6, 15.2 | Perhaps because the reader used to start on the first record sooner |

On 8-core machines whose speed drifts by up to a half, in runs of 15 s:

| | Result |
|---|---|
| News of a commit waits 1 ms to share a frame (`a13a896`) | 6.4 to 12.4 ms in six runs, against 6.5 to 11.6 without the wait. Removed |
| 5 ms between busy syncs, not 2 | 6.4 to 10.1 ms in six runs: a few percent, for a longer wait at each of a commit's writes. Not taken |
| A second batch on its way on each line | Batches half as large, and no clear gain in tasks |
| Profile-guided compilation | No gain above the noise |
| Huge pages | About 5%, but it is the host's setting, and was left alone |

**The wrong guess**, three times over, was that fewer system calls must mean more tasks. Each of 64 agents waits for every one of
its 210 answers, so whatever makes an answer wait takes more from the rate than it gives back.

**What is left.** gRPC between nodes is about a quarter of the profile. A line for Raft's frames might save 7%. [It did not](one-connection.md), on this task.
