# An export does not notice a loss in only some shards

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing exports after a node is put back
- **Test:** `TestAnExportNoticesALossInOnlySomeShards` and `TestAnExportGoesOnAfterANodeIsRightlyDeclaredLost` in `internal/access/transfer`
- **Format or protocol:** `Begin` answers with `issued.recoveries`; a member's record, a store and an export's note each gain a field, which an older version ignores

**How it showed.** A node was put back to an old copy, and given the outcome of the last export's marker again, as if that shard had lost nothing. The next export exited with 0, and kept a file that the cluster no longer had.

**Cause.** An export replays the commits since its last, and asks only one outcome shard whether the past still stands. To confirm a replica's old disk left no record that a client could read.

**Fix.** `Begin` returns a number that changes whenever a node is confirmed, removed or declared lost. An export that finds it changed compares the branch with the whole tree, [before it replays its commits](an-edit-hides-a-loss-from-an-export.md).
If the two differ it stops, as after [a put-back](an-export-after-a-put-back-undoes-a-removal-or-a-revert.md), and names the files. If the commits have expired it [stops for any difference](a-late-export-after-a-recovery-undoes-a-lost-commit.md).
The first version counted every file that the branch rightly keeps, such as a filtered one that agents have removed, as a loss. Those are now passed over, and the comparison changes nothing.
A confirmed node keeps the fact on its disk until the system shard can record it, so an export in the first seconds may miss it, and the next does not.
A snapshot after the commits of every export was tried first, and not kept: an export promises to read only what has changed, and one that follows would read the whole tree each second.

A loss that no node and no operator knows of is [another bug](an-export-misses-a-loss-that-the-cluster-has-missed.md).

**Cost.** Each exported branch reads its whole tree once after each such event, and once after an upgrade if there has been one. Not measured.
