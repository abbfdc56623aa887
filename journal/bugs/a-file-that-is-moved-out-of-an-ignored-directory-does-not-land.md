# In an inner repository, a file that is moved out of an ignored directory does not land

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestAFileThatATaskMovesOutOfAnIgnoredDirectoryLandsInAnInnerRepository` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The outer repository ignored `*.log`, and the inner one `tmp/`. A run in the inner one did `mv tmp testdata` and exited with 0, but `testdata/want.log` did not land.

**Cause.** [A fix](a-run-in-a-submodule-deletes-what-the-outer-repository-ignores.md) kept local each inherited file that was moved to a path which the outer rules match, on the view that the task could not have seen it.

**Fix.** That holds only for a file which this mount has in fact passed over for those rules.

**Cost.** Such a file stays local even if the task saw it on the way, under an ignored name.
