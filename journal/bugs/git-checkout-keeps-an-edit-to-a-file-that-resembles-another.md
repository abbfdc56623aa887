# `git checkout` keeps an edit to a file that only resembles another

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestARetryLeavesOtherFilesInTheTasksCommits` in `cmd/mews`, where `TestGitCheckoutTakesBackAnEditToAFileThatResemblesAnother` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task has given git a file that resembles one it removed, and another commit changes the removed one, git can take the task's next edit to the new file for committed: `git diff` omits it, `git checkout` keeps it, and it lands. That needs an edit that adds or removes a line as the other did, or another's change to nothing but blank lines, brackets or the mode; look at `mews diff`, and undo the edit by hand.

**How it showed.** A task removed one file and committed a new one with the same licence at its head. After a conflict on the removed file, its next
edit to the new one was missing from `git diff`, `git checkout` did not take it back, and it landed.

**Cause.** A file with half the lines of a removed one is taken for its copy. At its next edit the commits took the work tree's version, so that they
could not bring the old one back.

**Fix.** Unless the file is known to be a rename, they take it only once it has gained or lost some line as the other file has. If the other's
change is only to blank lines, brackets or the mode, any edit still counts. Nothing tells an edit that shares a line by chance from one that
brings the other's change into a true copy. We tried leaving guessed copies alone: `git checkout` then put the old version back over the other's change, which is worse.

**Cost.** Git counts the lines of such a file at each command, for as long as it differs. Not measured.
