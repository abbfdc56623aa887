# A backup of a half-restored tree succeeds

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnInterruptedRestoreFinishes` in `internal/access/backup`
- **Format or protocol:** unchanged

**How it showed.** While a restore was unfinished, `mews backup` made the incomplete tree the newest backup.

**Cause.** Only a restore looked for the marker at the root.

**Fix.** A backup whose snapshot has the marker fails, and names the restore.

**Cost.** None that was measured.
