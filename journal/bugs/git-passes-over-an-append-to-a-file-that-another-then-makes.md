# Git passes over an append to a file that another commit then makes

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of the clients
- **Test:** `TestGitReliesOnTheAbsenceOfAFileThatWasAppendedTo` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task makes a file with `>>` and another commit then makes it too, an earlier `git restore`, `reset --hard`, `stash` or `commit -a` has passed it over as untracked, and the append lands. Nothing is lost. Remove such a file by name if it should go.

**How it showed.** `echo mine >> e/n; git restore e` left the new file, since it was untracked. Another commit then made `e/n`, and the append landed on it. After that commit, the same script would have undone the append.

**Cause.** An append relies on nothing, and git relies only on the files that it names or writes.

**Not tried.** Those commands could rely on the absence of each untracked file that they pass over. Appends to a new log would then conflict in every task that uses one. It was found too late to test a narrower rule.
