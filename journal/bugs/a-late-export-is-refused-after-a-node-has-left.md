# A late export is refused after a node has left

- **Class:** other promise
- **Status:** fixed
- **Found by:** the recorded check, promise G6, seeds 1102, 1104 and 1105
- **Test:** `TestALateExportGoesOnAfterANodeIsDeclaredLost` in `internal/access/transfer`
- **Format or protocol:** `Begin` and an export's note gain `confirmations`

**How it showed.** A node was removed, or died and was declared lost. No commit was lost. The next `mews export --git` came after the retention time, and stopped because it could not tell new work from a lost commit.

**Cause.** [The fix for a late export](a-late-export-after-a-recovery-undoes-a-lost-commit.md) stopped after any recovery, and the cluster gave one number for all kinds.

**Fix.** Confirmations are counted apart, and only they stop a late export. One that comes in time still compares the branch with the tree after any recovery.

**Cost.** A late export does not see [a loss that the cluster has missed](an-export-misses-a-loss-that-the-cluster-has-missed.md), even if a node was declared lost meanwhile.

**Failed try.** To leave only removals out of the count. A node that does not return from a power cut is as ordinary, and still stopped the export.
