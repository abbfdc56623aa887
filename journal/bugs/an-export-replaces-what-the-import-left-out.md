# An export replaces what the import left out

- **Class:** lost data
- **Status:** open
- **Test:** `TestAnExportDoesNotReplaceWhatTheImportLeftOut` in `internal/access/transfer`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task makes a file where the import left something out, as from a sparse checkout, or in the place of a directory that holds a submodule, `mews export --git` replaces what the branch has there without a word; git's history still has it. Import with `--rev` or from a full checkout, and read the exported commits before you merge them.

**How it showed.** A sparse checkout was imported without `out/b`. A commit in mews made that file anew, and the export put it over the branch's, which nobody in mews had seen.
A file called `out` takes the whole directory with it. A file at or inside a submodule's own path is left out and named, as it should be.

**Cause.** The record of what was left out only keeps a snapshot from removing those files. Nothing looks at it when a file is set.

**Fix.** None yet. We tried to refuse a first export that changes such a path. That also refused an ordinary edit to a file which an earlier import had brought in
(`TestAnExportTakesAnEditToAFileThatOnlyTheLastImportLeftOut`), and did nothing for later exports, which replay commits. Left to try: record only what no import has
brought in, and check both snapshots and replayed commits against that.

**Cost.** None.
