# A retry takes unrelated files out of the task's commits, and `git clean` deletes them

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestARetryLeavesOtherFilesInTheTasksCommits` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task renamed two files, added a third and committed. Somebody edited one of the renamed files. After the retry the other two were
untracked, and `git clean` removed them with no copy.

**Cause.** Once a file that the task had removed was changed, every new path was forgotten, since any might hold its old version under another name.

**Fix.** Only a path that the file was renamed to, or whose content has half of its lines, is taken for a copy. It stays in the commits while the work
tree has the same. After that they take the work tree's version, so it stays tracked, or forget it if it has gone. What they held goes to the archive.
The random test then found a sibling: a stash with only the new half of a rename could be popped after the file had changed. Such a stash now rests on that file too,
as does one that a rebase makes to rescue a copy.

**Cost.** The first edit of a file that only resembles the changed one counts as committed; its committed version is in the archive. A copy that has
been more than half rewritten, and was never a rename, is not recognised. Time was not measured.
