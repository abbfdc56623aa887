# A late export is refused after a planned removal

- **Class:** other promise
- **Status:** fixed
- **Found by:** the recorded check, promise G6, seed 1102
- **Test:** `TestALateExportGoesOnAfterARemovalButNotAfterALoss` in `internal/access/transfer`
- **Format or protocol:** `DescribeRequest` gains `removed`, and a member that is declared lost is no longer marked as draining. Older records are read as they are

**How it showed.** A node was drained and removed. The next `mews export --git` came after the retention time, and stopped because it could not tell new work from a lost commit.

**Cause.** [The fix for a late export](a-late-export-after-a-recovery-undoes-a-lost-commit.md) stops after any recovery, and the cluster counted a removal as one, though a removed node holds no replica.

**Fix.** A member that is both lost and draining was removed, and is not counted. `mews node lost` clears the drain, so a node that died while it was being drained still counts.

**Cost.** If a cluster has had a removal, a branch that an earlier version exported last is compared with the tree once more, and needs `--overwrite` once if that export has expired.
If one node is removed and declared lost at the same moment, through different nodes, those may count differently for good. Exports should then name one address.
