# In an inner repository, a file that is moved out of an ignored directory does not land

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestAFileThatATaskMovesOutOfAnIgnoredDirectoryLandsInAnInnerRepository` and `TestAMovedFileLandsThoughTheOuterRepositoryIgnoresAnotherOfItsNames` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The outer repository ignored `*.log`, and the inner one `tmp/`. A run in the inner one did `mv tmp testdata` and exited with 0, but `testdata/want.log` did not land.

**Cause.** [A fix](a-run-in-a-submodule-deletes-what-the-outer-repository-ignores.md) kept local each inherited file that was moved to a path which the outer rules match, on the view that the task could not have seen it.

**Fix.** That holds only for a file which this mount has in fact passed over for those rules, under that name. A first try went by the inode alone, and so left out a file's other hard links.

**Cost.** Such a file stays local even if the task saw it on the way, under an ignored name. If one run moves its directory to an ignored name, and a later one moves that back,
the file lands, as it would with git: the later run sees it, and no rule of the inner repository matches it.
