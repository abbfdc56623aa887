# An export unstages the work of a person who switches branch

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the fix for [a branch that is switched to](an-export-moves-the-branch-that-a-person-switches-to.md), which caused it
- **Test:** `TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo`, `TestAMoveBesideASwitchKeepsAStagedFileThatEqualsItsOwn` and `TestAMoveLeavesAloneAnOrphanThatAPersonHasJustSwitchedTo` in `internal/access/gitrepo`
- **Format or protocol:** unchanged

**How it showed.** A person with staged work ran `git checkout -b feature` just before an export's `git merge`. The export exited with 0, and nothing was staged any more. A version that had been staged and then edited further was left only as a dangling blob.

**Cause.** The export took its merge back with `git reset --keep`, which keeps the work tree but resets the whole index.

**Fix.** It uses `git read-tree -m -u`, which touches only the files that the merge changed. It then moves `HEAD` back only if that is still where the merge left it.

At first that also took back a file of which the person had staged the very version that the export brings. Such a file is one that the merge did not write, and it now stays.
After `git switch --orphan` the export failed for want of `ORIG_HEAD`, or set the new branch to an old one. `HEAD`'s log now shows that the branch had no commit, and it is left with none.
It keeps the old files staged, as after `git checkout --orphan`, since the export cannot tell the two commands apart.

**Cost.** One more call of git, in that race alone. If the person had removed a file that the export removes too, it comes back.
