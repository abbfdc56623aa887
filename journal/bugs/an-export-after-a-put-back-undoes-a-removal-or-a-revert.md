# An export after a put-back undoes a removal or a revert

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAnExportAfterAPutBackUndoesNoRemovalOrRevert` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** A node was put back to before an exported commit that had removed a new file, or restored an imported one. The next export undid that on the branch, and exited with 0.

**Cause.** The check was that of a first export, which passes any path that the branch has as it was imported.

**Fix.** After a put-back, any difference stops the export. With another identity that is no admin, any difference does unless the cluster shows that it had the branch's version at the last export.

**Cost.** New work too needs `--overwrite` once after a put-back, or with such an identity once the last export's snapshot has expired.
