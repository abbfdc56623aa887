# The first export to a branch undoes what people have committed since the import

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAFirstExportUndoesNothingThatWasCommittedSinceTheImport` in `internal/access/transfer`
- **Format or protocol:** the header of an imported history has one more field, which older programs pass over; nothing need be done

**How it showed.** A repository was imported, a person committed a fix to the branch, and `mews export --git` added a snapshot that reverted it, with
exit 0.

**Cause.** With no note, the export took the branch's tip for its own.

**Fix.** A first export compares the branch with the imported commit and with the snapshot. It stops if it would change a file that the branch does
not have as it came in. `--overwrite` asks for that, and replaces the advice to remove the note. A new branch starts from the imported commit.

An import removes nothing, so after a second one the export still brought back a file that a person had deleted. The history now lists
such files, and the export stops for them too (`TestAFirstExportDoesNotBringBackWhatWasRemovedBetweenTwoImports`).

**Cost.** Without an imported history, a first export that changes or removes any file of the branch needs `--overwrite`. Time was not measured.
