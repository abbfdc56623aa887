# `git checkout` keeps an edit to a file that only resembles another

- **Class:** wrong answer
- **Status:** fixed
- **Test:** `TestARetryLeavesOtherFilesInTheTasksCommits` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task removed one file and committed a new one with the same licence at its head. After a conflict on the removed file, its next
edit to the new one was missing from `git diff`, `git checkout` did not take it back, and it landed.

**Cause.** A file with half the lines of a removed one is taken for its copy. At its next edit the commits took the work tree's version, so that they
could not bring the old one back.

**Fix.** Unless the file is known to be a rename, they take it only once it has gained or lost some line as the other file has. If the other's
change is only to blank lines, brackets or the mode, any edit still counts.

**Cost.** Git counts the lines of such a file at each command, for as long as it differs. Not measured.
