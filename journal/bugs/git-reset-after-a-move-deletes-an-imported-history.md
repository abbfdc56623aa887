# `git reset` or `git stash` after a move deletes an imported history

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnImportedHistoryComesBackWithItsDirectory` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git mv lib lib2; git reset --hard` left a clean status, and landed the removal of the history of `lib`. So did `rm -r lib; git
checkout -- lib`.

**Cause.** The history is a hidden file that goes with its directory. Git wrote back only the files that it knew.

**Fix.** When git makes a directory, it copies in the history that the snapshot has there, or at the path that the task had renamed to it. That showed
two more faults, also mended: git listed a staged history as untracked, and one kept its directory from being removed.

At first the history came back only with a directory that git itself made, so it was still lost after `rm -r lib; mkdir lib; git restore .`.
Now it also comes back when git writes into one that the task has made anew.

**Cost.** The history is downloaded and written again. As after a move, `git log` there then shows the cluster's earlier commits as one. Not measured.
