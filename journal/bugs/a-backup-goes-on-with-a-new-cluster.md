# A backup goes on with a new cluster, and saves its empty tree

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestABackupDoesNotGoOnWithAnotherCluster` in `internal/access/backup`; `TestAnExportDoesNotGoOnWithAnotherCluster` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A cluster was lost during a backup, and founded again at the same addresses. The backup moved to a newer snapshot, and saved the empty tree as the newest backup of the old cluster. `mews restore` then brought that back.
`mews export --git` had the same gap, though no harm was seen there.

**Cause.** Both asked for the cluster's name once, at the start.

**Fix.** Each snapshot that they take must be of that cluster, or they stop and say so. An export also looks again once it has read the log.

**Cost.** One more call for each export.
