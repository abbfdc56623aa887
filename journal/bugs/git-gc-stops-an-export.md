# `git gc` stops an export

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestGitMayRemoveADirectoryBeforeAnObjectIsPutInIt` and `TestGitMayPackObjectsBeforeTheyAreFlushed` in `internal/access/gitrepo`
- **Format or protocol:** unchanged

**How it showed.** `mews export --git --follow` to a checked-out branch exited by itself with "no such file or directory", in 2 of 8 of the automatic collections that its own `git merge` starts.

**Cause.** Git removes a directory of loose objects once it has packed them. That could fall between making the directory and putting an object in it, or before it was synced.

**Fix.** The first is tried again, as git does. A directory that has gone needs no sync.

**Cost.** None.
