# A late export after a recovery undoes a lost commit

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the fix for [a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md)
- **Test:** `TestALateExportAfterARecoveryUndoesNoLostCommit`, `TestAComparisonThatOutlastsTheRetentionTimeStopsTheExport`, `TestARecoveryJustBeforeASnapshotIsNotPassedOver` and `TestALateExportGoesOnOnceARecoveryHasBeenSeenToLoseNothing` in `internal/access/transfer`
- **Format or protocol:** `Begin` and an export's note gain `confirmations`

**How it showed.** The three nodes of a shard were put back and confirmed. The next export came after the retention time, took a snapshot, and exited with 0. The branch's tip lacked a commit that it had had.

**Cause.** Once the branch's place has expired, a lost change looks like any that agents have made since, and the export took it for one.
So it did if the place expired during the comparison, as it may on a huge tree, or if the recovery came between the comparison and the snapshot.

**Fix.** If a node has been confirmed and the place has expired, any difference between the branch and the tree stops the export, which names the files and says what to do.
A snapshot that is the first to hear of any recovery is not taken: the export is to be run again, as one that follows does by itself.

**Cost.** After a confirmation, a branch whose last export has expired, and whose tree has changed, needs `--overwrite` once, even if nothing was lost.
So does one that an older version exported last, if the cluster has ever had a confirmation. A late export that finds no difference reads the tree twice.

**Tried, and taken back.** To stop after `mews node lost` and a removal too [refused ordinary work](a-late-export-is-refused-after-a-node-has-left.md).
Those cost a commit only if another node was put back unnoticed, which is [a loss that the cluster has missed](an-export-misses-a-loss-that-the-cluster-has-missed.md).
