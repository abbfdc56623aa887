# A file named like the restore's marker stops backups

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFileThatIsOnlyNamedLikeTheMarkerIsBackedUp` in `internal/access/backup`
- **Format or protocol:** unchanged

**How it showed.** With any file called `.mews-restoring-*` in the root, every backup failed, and said to finish a restore that had never begun.

**Cause.** A backup refuses a half-restored tree, and knew one by that name alone.

**Fix.** The file must also have the text that a restore writes, and the error says what to remove. A token that cannot write the root cannot make one. A token that can is still able to forge it, as it is to empty the tree; the backup then fails, and names the file.

**Cost.** None.
