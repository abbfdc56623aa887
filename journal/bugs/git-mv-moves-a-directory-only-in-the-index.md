# `git mv` moves a directory that was made while ignored only in the index

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestGitMovesADirectoryThatWasMadeWhileIgnored` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task made an ignored directory, lifted its rule and added a file in it. `git mv` of the directory exited with 0 and left it where it was, so the old name landed.

**Cause.** Such a directory stays local until the commit, so it was not among those that the command knew of, and the rename in the mount was passed over.

**Fix.** A path also counts as a directory if it has a file that a change to the rules has uncovered.

**Cost.** None.
