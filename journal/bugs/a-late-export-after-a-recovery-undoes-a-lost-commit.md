# A late export after a recovery undoes a lost commit

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of the fix for [a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md)
- **Test:** `TestALateExportAfterARecoveryUndoesALostCommit` in `internal/access/transfer` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If some shards have lost commits that were exported, and the next `mews export --git` comes after the retention time (30 minutes by default), its snapshot can take those changes off the branch's tip without a word. They stay in git's history. After `mews node confirm`, or a `mews node lost` that may have cost commits, export to another branch and compare the two.

**How it showed.** The three nodes of a shard were put back and confirmed. The next export came after the retention time, took a snapshot, and exited with 0. The branch's tip lacked a commit that it had had.

**Cause.** Once the branch's place has expired, a lost change looks like any that agents have made since.

**Why it is open.** The export does know that a node has been confirmed, removed or declared lost, and could refuse every change, as it does after a put-back. But the cluster gives one number for all three events,
so each routine removal of a node would then stop the next export of every branch that is not followed. To count confirmations apart would need a change of protocol, and would still miss a loss by `mews node lost`. Neither was built.
