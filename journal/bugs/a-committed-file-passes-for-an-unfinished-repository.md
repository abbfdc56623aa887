# A committed file passes for the mark of an unfinished repository

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestACommittedFileIsNotTakenForAnUnfinishedRepository` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** Once a file called `.mews-making-a-repository` had been exported to a work tree, every later export failed. A directory of that name
would have been removed from the work tree, with all that was in it.

**Cause.** Anything of that name was taken for the mark by which an export finishes a repository after a crash.

**Fix.** Only an empty directory is, which git does not check out.

**Cost.** None.
