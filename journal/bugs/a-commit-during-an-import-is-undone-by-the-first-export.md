# A git commit during an import is undone by the first export

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFirstExportUndoesNothingThatWasCommittedDuringTheImport` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** While `mews import` read a checkout, a person committed a fix and a new file there. The import exited 0, and so did `mews export --git`, which reverted both.

**Cause.** The import looked at `HEAD` only after it had read the files, and recorded that commit as what had come in. [The export](the-first-export-undoes-what-was-committed-since-the-import.md) then took every difference for an agent's work.

**Fix.** It records the commit that `HEAD` named before the first file was read, so the export stops. If `HEAD` has moved, the tree may have a part of that change, so the import fails too, and says to run it again.

**Cost.** An import of a checkout in which someone commits meanwhile must be repeated, which sends only what differs. `--rev` and `--no-history` are as before.
