# An import and an export delete what the import left out

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnExportKeepsWhatTheImportLeftOut` in `internal/access/transfer`
- **Format or protocol:** the header of an imported history has one more field, which older programs pass over; import again to have it filled in

**How it showed.** An export straight after an import committed the removal of every submodule, and of all that lay outside a sparse checkout.

**Cause.** A snapshot began from an empty tree, and nothing recorded what had not come in.

**Fix.** The import names what a sparse checkout lacks, and records in the history all that it left out. A snapshot begins with those files and the
branch's submodules. What mews has inside a submodule is left out, and named.

At first that missed a file that is off the disk by `git update-index --skip-worktree` alone (`TestAnExportKeepsAFileThatGitWasToldToSkip`).
A file that a commit in mews puts at such a path [still replaces the branch's](an-export-replaces-what-the-import-left-out.md).

**Cost.** A snapshot reads all of the branch's directories. Not measured.
