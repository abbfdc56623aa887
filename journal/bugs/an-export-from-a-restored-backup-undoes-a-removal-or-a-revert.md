# An export from a restored backup undoes a removal or a revert

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportFromAnOlderBackupUndoesNoRemovalOrRevert` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** After a backup, agents removed a secret that they had added, and changed a file back to its imported text. Both were exported. The backup was restored into a new cluster, whose first export exited with 0 and put the secret and the edit back on the branch.

**Cause.** A [first export](an-export-from-another-cluster-undoes-the-branchs-commits.md) may change any file that the branch has as it was imported. The branch had come back to that.

**Fix.** That no longer holds for a file that a commit from an export has changed since the import. The branch's own history says which those are, so it works in another clone too, and a cluster that has imported the branch afresh is not hindered.

**Cost.** One `git log` in a first export to a branch that is not at the imported commit. Where that fails, as in a treeless clone or without git, the export needs `--overwrite` to change anything; at first it trusted the import. It finds nothing if the exports' commits were squashed.
