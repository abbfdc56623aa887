# A new branch drops the part of a commit that takes back exported work

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestANewBranchTakesBackWhatAnEarlierExportBrought`, `TestANewBranchTakesBackAnExportAfterARecoveryThatLostNothing`, `TestANewBranchTakesBackAnotherIdentitysExport` and `TestANewBranchStopsIfItCannotTakeBackASquashedExport` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** Agents' work had been exported to `main`, and a person had committed there. One commit then reverted a file, removed another and edited a third. It was exported to a new branch, which merged cleanly, and `main` got only the edit. So it went too after an export's branch had been merged and deleted.

**Cause.** A new branch started from the imported commit. Against that, taking back an exported change is no change.

**Fix.** It starts from the newest commit in `HEAD`'s history that an export of this directory has made since the import. The notes of all branches, deleted ones too, say which those are.
To prefer the last export always would have undone commits that the cluster has lost, so an export counts only if the cluster could go on with its branch. The first try looked for a loss only after a recovery, and so undid one that the cluster had missed. [Some cases remain](a-new-branch-misses-an-export-that-it-cannot-trust.md).
After a squash or a rebase there is no such commit. The export then stops, if `HEAD` has an exported version of a file that agents have taken back.

**Cost.** In a repository that has been exported to, a new branch reads the commits of earlier exports, and at worst all of `HEAD`'s history. While the cluster keeps the last export's snapshot, it also reads there, one by one, each file that those exports changed. In one run, a new branch after an export of 30,000 files took 12.7 s, against 4.1 s.
