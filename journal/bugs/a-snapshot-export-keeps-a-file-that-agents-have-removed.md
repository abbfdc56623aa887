# A snapshot export keeps a file that agents have removed

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the clients' fixes
- **Test:** `TestASnapshotKnowsWhatEarlierExportsPutWhereTheImportLeftOut`, `TestASnapshotRemovesAnExportedFileThatALaterImportLeftOut` and, expected to fail, `TestASnapshotRemovesAnExportedFileThatWentBeforeALaterImport` in `internal/access/transfer`
- **Format or protocol:** an export's note gains a field, which an older mews ignores
- **Known issue:** If agents remove an exported file that lies outside the cone of a sparse checkout, and that checkout is imported again before the next export, a snapshot may keep the file on the branch. Export before you import again, or import with `--rev`.

**How it showed.** Agents made a file outside the cone of a sparse checkout, and it was exported. After a second import, or if it had needed `--overwrite`, a snapshot kept it on the branch though they had removed it, and refused their edits to it.

**Cause.** A snapshot took every file under a path that the import had left out for the branch's own, whoever had written it.

**Fix.** The note records the blobs that exports put under such paths, and a snapshot answers for a file that still has its blob.
That alone missed a new directory, a new branch, and an export that git had first refused. So a later import does not count as left out a file that mews has just as the commit does, and the note keeps the old blobs until the branch has moved.
Neither covers a file that the note lacks, and that agents had changed again before that import.

**Cost.** A line in the note for each such file.
