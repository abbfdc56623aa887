# A suspended restore wakes up, and undoes later commits

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestARestoreThatWakesAfterAnotherHasFinishedWritesNothing` in `internal/access/backup`
- **Format or protocol:** unchanged

**How it showed.** A restore was suspended, and a second run finished it. Agents went to work. The first then woke, wrote the backup over their edits, brought back the files that they had removed, and exited with 0.

**Cause.** A restore looked for its marker only before it began to load.

**Fix.** Each of its commits now reads the marker, so none can land once that has been removed. The run stops, and says so.

**Cost.** One more read for each thousand files.
