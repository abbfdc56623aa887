# An export unstages the work of a person who switches branch

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the fix for [a branch that is switched to](an-export-moves-the-branch-that-a-person-switches-to.md), which caused it
- **Test:** `TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo` in `internal/access/gitrepo`
- **Format or protocol:** unchanged

**How it showed.** A person with staged work ran `git checkout -b feature` just before an export's `git merge`. The export exited with 0, and nothing was staged any more. A version that had been staged and then edited further was left only as a dangling blob.

**Cause.** The export took its merge back with `git reset --keep`, which keeps the work tree but resets the whole index.

**Fix.** It uses `git read-tree -m -u`, which touches only the files that the merge changed. It then moves `HEAD` back only if that is still where the merge left it.

**Cost.** One more call of git, in that race alone. If the person had staged the very version of a file that the export brings, it is taken back with the rest;
it is on the export's branch, and `git checkout BRANCH -- FILE` fetches it.
