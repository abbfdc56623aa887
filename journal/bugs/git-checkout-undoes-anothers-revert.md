# `git checkout REV -- path` undoes another's revert

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestGitDoesNotUndoAnothersRevert` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** While a task followed, one commit broke a file and the next mended it. `git checkout HEAD~1 -- .` brought the broken version back,
and it landed.

**Cause.** The check compared the file at the task's first snapshot with the file now, and they were equal.

**Fix.** It asks the log whether any commit has changed the path in between.

**Cost.** One request to the log for each file, in place of one read.
