# An export from another cluster undoes the branch's commits

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestAnExportFromAnotherClusterUndoesNothing` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A cluster with an older tree, as one restored from a backup has, exported to the branch that the first had kept. It added a snapshot that took back the later commits, and exited with 0.

**Cause.** A note from any cluster counted as proof that mews had made all that the branch holds.

**Fix.** The first export from each cluster is checked as a first export is. It goes ahead if it only adds files, or changes those that the branch has as they were imported.

**Cost.** After a restore, an export whose tree differs from the branch's in another way needs `--overwrite` once.
