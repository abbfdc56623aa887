# The first export after an upgrade deletes what the old import left out

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFirstExportRemovesNothingThatAnOlderVersionMayHaveLeftOut` in `internal/access/transfer`
- **Format or protocol:** an import that changes nothing still rewrites a history from an older version

**How it showed.** 6c829ff imported a sparse checkout, and the new version was the first to export it. Every file outside the cone left the branch, and it exited with 0.

**Cause.** An old history has no [list of what was left out](an-export-deletes-what-the-import-left-out.md), which read as an empty one.

**Fix.** A new history can be told from an old one. With an old one that lists nothing, a first export stops before it removes an imported file, and says how to go on.

**Cost.** If agents did remove a file, that one export needs `--overwrite`.
