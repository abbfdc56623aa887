# `git maintenance` hides objects from import and export

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestImportAndExportSeeWhatGitMaintenanceHasPacked` and `TestAnImportSaysSoIfItCannotReadHead` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** After git's scheduled task `loose-objects`, an import exited with 0 and kept no history, and an export stopped with "object not found".

**Cause.** That task calls its packs `loose-HASH.pack`, and go-git looks only for `pack-HASH.pack`. The import then took a `HEAD` that it could not read for one with no commit yet.

**Fix.** go-git is shown those packs under the name that it knows, in a repository that is borrowed from too. An import that cannot read the commit of `HEAD` says so.

**Cost.** An import from a repository that borrows its objects by a relative path, which go-git cannot follow, now exits with 1 after it has loaded the files, unless it is given `--no-history`.
