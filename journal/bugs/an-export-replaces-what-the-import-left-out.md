# An export replaces what the import left out

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAnExportDoesNotReplaceWhatTheImportLeftOut` in `internal/access/transfer`, and the three after it
- **Format or protocol:** the export's note in the repository has three more fields, which older programs pass over; nothing need be done

**How it showed.** A sparse checkout was imported without `out/b`. A commit in mews made that file anew, and the export put it over the branch's, which nobody in mews had seen.
A file called `out` took the whole directory with it, and one called `vendor` a submodule under that. An old version that only an earlier import had brought in undid a person's fix in the same way.
Once the imported history had been removed, the next snapshot deleted all that had been left out.

**Cause.** The record of what was left out only kept a snapshot from removing those files. Nothing looked at the branch when a file was set.

**Fix.** Whatever the branch has in the way of a file that is new in mews was never in mews. The file is then named and left out, and the note lists its path, so that its
edits and its removal stay out too. That ends when mews has the branch's very file, as after an import, or with `--overwrite`. To stop the export instead would let any agent stop it for all.
An earlier try refused every change to a path that the last import had left out, and so an ordinary edit to a file from an earlier one. An import now records only what the tree does not
have from the one before in the same version. The note keeps that record for when the history has gone.

**Cost.** A snapshot cannot tell who wrote what the branch has at a left-out path. So a file that was once put there with `--overwrite`, and that differs again at a later snapshot, needs the flag again. Time was not measured.
