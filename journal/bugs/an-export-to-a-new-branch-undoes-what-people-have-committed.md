# An export to a new branch undoes what people have committed

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestANewBranchUndoesNothingWithoutTheImportedCommit` and `TestANewBranchStartsFromTheLastExportIfNothingWasImported` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A person committed a fix after the import. `mews export --git --branch agents` into a shallow clone, or after `import --no-history`, exited with 0, and `git merge agents` reverted the fix without a conflict.

**Cause.** Without the imported commit, a new branch started from `HEAD`, and [the check of a first export](the-first-export-undoes-what-was-committed-since-the-import.md) passed over every new branch.

**Fix.** It now starts from the last export to `HEAD`'s branch, if `HEAD` descends from that. Otherwise it starts from `HEAD` and is checked as that branch would be. The refusal names the commit to fetch, if there is one.

**Cost.** Such a branch needs `--overwrite` once if it changes or removes a file, even if nobody has committed since: nothing says which commit the files came from.
As on an existing branch, a file that only mews has is then taken for an agent's, although a person may have removed it.
