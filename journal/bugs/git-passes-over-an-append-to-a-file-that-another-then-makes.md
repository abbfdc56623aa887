# Git passes over an append to a file that another commit then makes

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestGitReliesOnTheAbsenceOfAFileThatWasAppendedTo` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `echo mine >> e/n; git restore e` left the new file, since it was untracked. Another commit then made `e/n`, and the append landed on it. After that commit, the same script would have undone the append.

**Cause.** An append relies on nothing, and git relies only on the files that it names or writes.

**Fix.** `restore`, `checkout`, `reset --hard` and `stash` rely on the absence of each matching file that an append has made. `commit -a` does not: the tree is the same either way, though it may find nothing to commit.

**Cost.** After one of those, a task that has begun a file with `>>` is in conflict with another that begins it too.
Beside a loop that appends to such a file without a pause, 4 of 20 of those commands were refused with `files keep changing`.
