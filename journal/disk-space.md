# Keeping disks from filling

**The problem.** One client that uploaded chunks and never committed filled the disks. Two nodes of three exited at their first
failed write, and could not start again, because opening the store writes too.

## What was chosen

**The leader refuses, for its followers too.** A follower cannot turn down a log entry without falling behind. So a leader asks each
follower's node for its free space, only while it has content to admit, and caches the answer. Putting the figure in Raft's frames
was rejected: idle links send none, so a stale "full" would never be corrected.

**A full node stands aside** by falling silent, as one with a stalled disk already did. It does so only if other files fill its disk,
since a silent node applies no deletions and would never free its own. My first rule counted a majority of live nodes with room. That
is not enough: a rebooted replica waits for every voter, and the shard stayed down. Nodes now also report shards that lack a leader.

**Replicas keep the accounts.** A quota at the gateway could be multiplied by the number of nodes. The payer's name travels in the
command instead, and each replica charges as it applies. Nobody knows which writes will turn out to be garbage, so all are charged,
and charges decay over the time that garbage stays. Keeping a chunk is charged by how far it puts off collection, which the chunk's
record already tells, so an upload that is committed at once is not charged twice.

**The limit follows the free space**, as dynamic thresholds do in a switch's shared buffer. No fixed quota could both allow a 300 GB
import and protect a small disk. A restart forgets the charges, but not the free space, so each restart gains an abuser less.

## Measured

Three processes, each on its own 1 GiB ext4 file system, with a retention of 10 s, beside readers and writers. The machine was heavily loaded.

| Case | Result |
|---|---|
| All at 95%, by another file | No crash. Longest gap in reads 0.3 s, across a restart of all three. Writes back 0.7 s after the file went. |
| All at 100%, and again once the ballast had gone | No crash, and all restarted. Longest gap in reads 1.0 s. Writes back after 0.8 s. |
| One at 95%, or at 100% | No write refused. Longest gap 0.3 s, or 1.0 s. It caught up on 200 MiB within 7.2 s. |
| All at 95%, then 256 MiB deleted, and all restarted 13 s later | Writes back 4.7 s after the restart. |
| A client uploading through all nodes for 40 s, with and without `KeepChunks` | Free space stayed above 268 MiB, against a reserve of 122 MiB. No other identity met the quota. |

In that last case a fleet of 40 agents kept only 82% to 87% of its rate. The client kept sending chunks that were refused, and a
refused chunk has already been decoded, compressed and sent to its leader. Refusing it at the gateway has not been tried.

## Not covered

An identity that commits data and keeps it can still fill
the disks, over many retention times.
