# An export moves the branch that a person switches to

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo` in `internal/access/gitrepo`
- **Format or protocol:** unchanged

**How it showed.** A person ran `git checkout -b feature` while an export to the checked-out branch was at work. In 2 of 110 tries `feature` gained the agents' commits, and the export stopped, saying that someone had moved its branch.

**Cause.** `git merge` moves whatever `HEAD` names when it runs, and git has no lock that would hold `HEAD` still around it.

**Fix.** If the export finds afterwards that its branch was left and has not moved, it takes the other back, and moves its own alone. The first version did that with `git reset --keep`, which [unstaged the person's work](an-export-unstages-the-work-of-a-person-who-switches-branch.md).

**Cost.** The person may see the agents' files for a moment, and keeps them if they commit in that moment, or if the export's branch had no commit yet.
