# A snapshot export keeps a file that agents have removed

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients' fixes
- **Test:** `TestASnapshotKnowsWhatEarlierExportsPutWhereTheImportLeftOut`, `TestASnapshotRemovesAnExportedFileThatALaterImportLeftOut`, `TestASnapshotRemovesAnExportedFileThatWentBeforeALaterImport` and `TestASnapshotKeepsWhatAFreshImportLeftOut` in `internal/access/transfer`
- **Format or protocol:** an export's note gains three fields and an imported history one, which an older mews ignores

**How it showed.** Agents made a file outside the cone of a sparse checkout, and it was exported. After a second import, or if it had needed `--overwrite`, a snapshot kept it on the branch though they had removed it, and refused their edits to it.

**Cause.** A snapshot took every file under a path that the import had left out for the branch's own, whoever had written it.

**Fix.** The note records the blobs that exports put under such paths, and a snapshot answers for a file that still has its blob.
That alone missed a new directory, a new branch, and an export that git had first refused. So a later import does not count as left out a file that mews has just as the commit does, and the note keeps the old blobs until the branch has moved.
Neither covered a file that the note lacks, and that agents had changed again before that import. But every file of the last exported commit came from mews, unless the import of that time had left it out, so a snapshot now answers for those too.
It does not if the directory was removed and imported afresh, as with another cone, or it would delete all that the first import had brought. The imported history says when its line of imports began.
The first version of this took an older note, which lists nothing as left out, at its word, and deleted all that lay outside the cone (`TestASnapshotKeepsWhatTheNoteOfAnOlderVersionDoesNotList`). So the fix holds from this version's first snapshot on.

**Cost.** A line in the note for each such file. A snapshot after a sparse import lists the last exported tree once.
