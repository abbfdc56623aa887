# A snapshot export keeps a file that agents have removed

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients' fixes
- **Test:** `TestASnapshotKnowsWhatEarlierExportsPutWhereTheImportLeftOut` in `internal/access/transfer`
- **Format or protocol:** an export's note gains a field, which an older mews ignores

**How it showed.** Agents made a file outside the cone of a sparse checkout, and it was exported. After a second import, or if it had needed `--overwrite`, a snapshot kept it on the branch though they had removed it, and refused their edits to it.

**Cause.** A snapshot took every file under a path that the import had left out for the branch's own, whoever had written it.

**Fix.** The note records the blobs that exports put under such paths, and a snapshot answers for a file that still has its blob. It has no record of a file that was exported before its directory was first left out.

**Cost.** A line in the note for each such file.
