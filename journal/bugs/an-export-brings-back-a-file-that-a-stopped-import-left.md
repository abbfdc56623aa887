# An export brings back a removed file that a stopped import left

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFirstExportDoesNotBringBackWhatAStoppedImportLeft` and `TestAFirstExportDoesNotBringBackWhatWasAmendedAwayAfterAStoppedImport` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** An import was killed, a person removed a file in git, and the import was run again. The first `mews export --git` put the file back, with exit 0.

**Cause.** An import learnt of [removed files](the-first-export-undoes-what-was-committed-since-the-import.md) from the last import's history, and one that is stopped leaves none.

**Fix.** An import into a directory that is not empty also lists the files that the tree has, and that git's history has deleted since the last import that ended. The export stops for those. The first try missed what a merge commit deletes. The second missed a file that left git with no commit that deletes it, as by an amend or a change of branch, so the import also lists what was added by the commits in `HEAD`'s reflog that are no longer its ancestors. Where git has no record of a file at all, it passes for an agent's.

**Cost.** Such an import runs `git log` over that history, comparing each merge with every parent. That was not timed, and may be long where there are many merges. If an agent has made a file of a deleted name before it, the first export needs `--overwrite`. So it does for [a name that a visited branch has](a-first-export-refuses-a-file-that-a-visited-branch-has-too.md).
