# A new branch brings back a file that was removed between two imports

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestANewBranchDoesNotBringBackWhatWasRemovedBetweenTwoImports` and `TestANewBranchTakesAFileThatAgentsHaveRemovedAndMadeAgain` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A person removed a file in git and imported again. The export to `main` stopped, and advised another branch. That exited with 0, and merging it brought the file back.

**Cause.** [The check of a first export](the-first-export-undoes-what-was-committed-since-the-import.md) passed over a branch that starts from the imported commit.

**Fix.** Such a branch stops for those files too. That alone would have refused every file that agents remove and later make again, so an import now lists only the removed files that the tree still has.

**Cost.** A new branch is no longer a way round [the refusal of a file that a visited branch has too](a-first-export-refuses-a-file-that-a-visited-branch-has-too.md). It needs `--overwrite` then, which on a new branch undoes no later commit.
