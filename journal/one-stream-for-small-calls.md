# One stream for many small calls: built, measured, and not kept

**The problem.** A read costs about 280 microseconds of server CPU on a 32-core virtual machine, and gRPC's writer
was a fifth of the first profile. On a saturated core a reply on a busy stream is five times cheaper than a unary
call, so I expected to halve the cost of a task.

**What was built** is `43c3e34708abff16700fdcb55c67726ce40430d9`, and the next commit removes it. `api/pipe` carries the
ordinary generated calls down one stream, from clients and between nodes, with their deadlines, cancellation and
interceptor. Calls that are waiting travel together.

`bench/run 3 --workload peer --duration 12s`, alternately, on 32 cores:

| | Server CPU a task | Client CPU a task | Tasks a second |
|---|---|---|---|
| A unary call for each | 63.4, 59.4, 59.8 ms | 23.9, 25.1, 23.6 ms | 219, 202, 223 |
| One stream | 53.3, 57.0, 56.3 ms | 18.5, 19.5, 19.5 ms | 250, 207, 241 |

That is 6% on the servers and 19% in the client. One pair of runs with six nodes on 8 cores showed no gain at all:
84.5 against 84.1 ms a `fleet` task.

**Why so little.** The fivefold figure needs 32 calls in flight on one stream at one instant. Each agent waits for
its answer before it asks again, so I suspect that few frames held more than one call; I did not count. And the
profile is flat. With the stream, on `peer`: Pebble's two seeks for each read 22%, system calls 15%, the scheduler 9%,
allocation 10%, compaction 8%. On `fleet`, just after loading, compaction is 26%.

**The choice.** Six per cent does not pay for 400 lines and a public protocol, while the store is the larger part.
It is worth another look once reads are cheaper, and the stream's share is larger.
That [came](cheap-reads.md).
