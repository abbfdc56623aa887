# One connection between two nodes

**The problem.** Each node sent Raft's frames to each peer on a gRPC stream of its own, so every connection carried data one way, and
TCP had no reply for its acknowledgement to ride on. On 12 local nodes under `fleet`, `ss -ti` showed that those connections sent
148 segments for each landed task, and only 80 held data. That was three quarters of all segments between nodes.

**What changed.** A link has one plain connection, which either end may dial and both write to ([wire.go](../internal/replication/wire.go)).
Snapshots stay on gRPC. Three things that came with the streams are now ours to do:

- *Order across a restart.* Each end says hello only when it has finished with every earlier connection, and sends nothing until it has heard the other's.
- *Two calls at once.* The lower node's wins. If the loser's hello arrives late, it costs one more call.
- *Giving up.* A connection that brings no byte for 4 s is closed, on a clock that dozes with the link. So a hello no longer counts as a sign of life, or a node with a stalled disk would seem to revive every 4 s.

Twelve nodes on one idle 32-core machine, no TLS, `mews bench --workload fleet --files 20000` for 30 s, in turn. Figures are for each
landed task. Segments are all those between nodes, calls included, on the connections still open at the end.

| | Segments | Of them, without data | Server ms | Kept |
|---|---|---|---|---|
| Two streams (`2c91068`) | 198, 196, 194 | 80, 80, 79 | 61.0, 63.2, 56.3 | |
| **One connection** | 152, 154, 152 | 29, 30, 29 | 56.1, 54.8, 54.2 | yes |
| And its writer yields first, as gRPC's does | 149, 149, 153 | 28, 29, 30 | 56.6, 54.4, 56.1 | no |

Segments with data rose, from 116 to 123. We took that for the lack of gRPC's yield, but yielding won back only two, and no CPU.

**The wrong guess** was that it would [save 7%](fewer-messages.md) on the peer task. `bench/compare --only mews`, 25 s after 20 s, in turn:

| | Tasks/s | Server ms | Commit p99 ms |
|---|---|---|---|
| Two streams | 293, 453, 436, 460 | 14.5, 12.2, 12.5, 11.9 | 44, 60, 102, 92 |
| One connection | 442, 454, 446, 442 | 12.6, 12.0, 12.2, 12.3 | 79, 77, 99, 110 |

The first run was the first on a fresh machine; without it there is no difference. We did not find out why.
It is kept for clusters in which a frame is seldom shared. On 60 machines it was [one trial among several](ten-times-the-load.md).
