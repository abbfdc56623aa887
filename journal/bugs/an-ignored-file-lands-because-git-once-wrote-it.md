# An ignored file lands because git once wrote it

- **Class:** security
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAnIgnoredFileThatGitNoLongerTracksStaysLocal` and `TestATrackedFileLandsWhateverTheIgnoreRulesSay` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `git restore -s HEAD~ .env`, or a checkout of it that was unstaged again, a secret written to `.env` landed, although a rule
matched it and `git status` showed nothing. The other way round, a file that was in the index stayed local if a program removed it and made it again.

**Cause.** The fix for a dropped lock file exempted from the rules each path that git wrote, for the life of the mount, and no other.

**Fix.** What is exempt is what the index has, as in a clone, and it is set anew by each git command that changes something.
A file of the tree that the task has moved stays exempt if the move is unstaged.

An exemption for a directory does not hold for a file of that name, or staging `.env/x` would publish a local `.env`.

**Cost.** Each such command goes through the files that the task has staged. Not measured.
