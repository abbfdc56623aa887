# A late export after a recovery undoes a lost commit

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the fix for [a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md)
- **Test:** `TestALateExportAfterARecoveryUndoesNoLostCommit`, `TestAComparisonThatOutlastsTheRetentionTimeStopsTheExport`, `TestARecoveryJustBeforeASnapshotIsNotPassedOver` and `TestALateExportGoesOnOnceARecoveryHasBeenSeenToLoseNothing` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** The three nodes of a shard were put back and confirmed. The next export came after the retention time, took a snapshot, and exited with 0. The branch's tip lacked a commit that it had had.

**Cause.** Once the branch's place has expired, a lost change looks like any that agents have made since, and the export took it for one.
So it did if the place expired during the comparison, as it may on a huge tree, or if the recovery came between the comparison and the snapshot.

**Fix.** If a node has been confirmed or declared lost and the place has expired, any difference between the branch and the tree stops the export, which names the files and says what to do.
A snapshot that is the first to hear of the recovery is not taken: the export is to be run again, as one that follows does by itself.

**Cost.** After a harmless `mews node lost` too, a branch whose last export has expired, and whose tree has changed, needs `--overwrite` once.
So does one that a version without that number exported last, if the cluster has ever had such an event. An export that follows, or that is run just before and after the command, is not stopped.
A late export that finds no difference reads the tree twice.

At first a planned removal had the same effect: see [its entry](a-late-export-is-refused-after-a-planned-removal.md).
