# An edit hides a lost commit from an export

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the fix for [a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md)
- **Test:** `TestAnExportNoticesALossInAFileThatHasBeenEditedSince`, `TestAnExportWithUnsafeLinksNoticesALoss` and `TestNoChangeSinceARecoveryIsTakenForALoss` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A shard lost a commit that had been exported, and its nodes were confirmed. An agent then edited the file. The next export exited with 0, and the branch's tip no longer had the lost change. So did an export with `--unsafe-links` that had a link to add, with no edit at all.

**Cause.** The export compared the branch with the tree only after it had replayed the edit, and not at all if it went on to take a snapshot for the link.

**Fix.** It compares before it replays anything. A file that differs from the present must be as the tree had it at the branch's place, or be one that exports leave out.

**Cost.** In the one export after a node is confirmed, removed or declared lost, each changed file is read once more, one at a time. Not measured. An export that stops now adds no commits first.
