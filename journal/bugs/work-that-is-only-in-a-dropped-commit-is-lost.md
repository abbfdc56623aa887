# Work that is only in one of the task's commits is lost with no copy

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWorkThatGitHasHeldCanBeHadBack` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `git reset --hard HEAD~1` the commit could not be found by its ID, and was in no archive. A fix that `git checkout HEAD~2 --
f` had replaced, or a mode from `git add --chmod`, did not land, and nobody was told.

**Cause.** The state had only what the branch reached, and a path counted as left behind only if the work tree had no change there at all.

**Fix.** Dropped commits and stashes are kept until the task ends. They answer to their IDs until a file of theirs changes, and what the work tree
lacks of them is in the archive. A version that a git command has displaced counts as left behind. There is still no reflog or `ORIG_HEAD`.

At first any stash whose changes the work tree had when it went was taken for popped, so `stash apply`, `stash drop` and `reset --hard` left no copy
in the archive. The random test among rivals found that. Now only `stash pop` makes them ordinary work again.

**Cost.** Memory for what was dropped, and a look at those paths after each command that changes something. Not measured.
