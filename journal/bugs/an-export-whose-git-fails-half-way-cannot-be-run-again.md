# An export whose git fails half way cannot be run again

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportWhoseGitFailsHalfWayCanBeRunAgain` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** Git was stopped, or met a full disk, while it wrote the work tree. Every later export failed, and named as local changes the files that git itself had written.

**Cause.** Any failure of git was taken for a refusal that had changed nothing, so the record of the checkout was removed, and nothing was mended.

**Fix.** The files that are to change are looked at before and after. If any differs, the record stays, and the next export mends them as after a crash. After a mere refusal it must not, since it would take a file that the user has emptied for a torn one.

**Cost.** One `lstat` for each changed file.
