# A new branch does not take back an export that it cannot trust

- **Class:** wrong answer
- **Status:** open
- **Found by:** the fix for [a commit that was merged in part](a-new-branch-drops-what-agents-have-taken-back.md)
- **Test:** `TestANewBranchTakesBackAnExportThatAnotherCloneMade` in `internal/access/transfer` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** Merging a new branch of `mews export --git` can keep exported work that agents have since reverted or removed, and so bring only part of their commit. That happens if the earlier export was made in another clone or from another cluster, if the cluster may have lost commits since, or if the last import was of a commit that lacks it. Keep exporting from one clone, import only after merging, and otherwise read `git diff HEAD BRANCH` after the merge.

**How it showed.** Agents' work was exported, the repository was cloned, and they took the work back. A new branch in the clone started from the imported commit, and its merge kept that work.

**Cause.** Only the note of an export says which cluster and directory its commits are from, and git does not copy notes of mews. After a put-back, or once the export's snapshot has expired and a node has been confirmed or the identity has changed, a revert looks like a lost commit. An export and a later import of which neither descends from the other have no one commit to start from.

**Why it is open.** To start from such an export undoes, with exit 0, whatever the tree never had or has lost: `TestANewBranchUndoesNoExportThatTheTreeNeverHad` and `TestANewBranchUndoesNoExportThatTheClusterHasLost` have those cases. To stop would refuse the very export that is advised after a loss. A fix for clones needs the cluster and the directory in each commit's trailer.
