# A first export refuses an agent's file that a visited branch has too

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the fix for [a stopped import](an-export-brings-back-a-file-that-a-stopped-import-left.md), which caused it
- **Test:** `TestAFirstExportTakesAnAgentsFileThatAVisitedBranchHasToo` in `internal/access/transfer` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** The first `mews export --git` to a branch stops for an agent's new file, if the file was there at an import and a commit that you had checked out, but is not in the imported history, adds one of that name. Nothing is lost. Give `--overwrite` if you want all the files that it names; that is safest on a new branch.

**How it showed.** A person looked at a colleague's branch that adds `CHANGELOG.md`, and an agent made a file of that name. After the next import, the first export said that it would undo what the branch holds.

**Cause.** A stopped import leaves no record, so a later one takes any file that an abandoned commit in `HEAD`'s reflog has added for one that it may have brought in.

**Why it is open.** Each cheap way to narrow that brings back the older bug, which is worse: a removed secret is committed again, with exit 0. None was built.

- To ask for the same contents misses a file that an agent has edited since, or that git converts on its way to the disk.
- To read the reflog only from the last visit to the imported commit misses an import that was stopped on another branch.
- To go by times rests on the clocks of two machines.

A fix needs each import to record in the tree that it has begun, and from which commit.
