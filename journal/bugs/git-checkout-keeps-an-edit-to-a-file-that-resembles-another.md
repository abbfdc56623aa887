# `git checkout` keeps an edit to a file that only resembles another

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestGitCheckoutTakesBackAnEditToAFileThatResemblesAnother` and `TestARetryLeavesOtherFilesInTheTasksCommits` in `cmd/mews`
- **Format or protocol:** what git asks of its own mount has one more field; nothing need be done

**How it showed.** A task removed one file and committed a new one with the same licence at its head. After a conflict on the removed file, its next
edit to the new one was missing from `git diff`, `git checkout` did not take it back, and it landed.

**Cause.** A file with half the lines of a removed one is taken for its copy. At its next edit the commits took the work tree's version, so that they
could not bring the old one back.

**Fix.** Only a file that is known to be a rename is treated so now. One that just resembles the other keeps its commits, and `git diff` shows each edit. Nothing tells an edit that shares a line by chance
from one that brings the other's change into a true copy. So after such an edit git refuses to write the versions that lack it, under any name, and says how to go on. Any other edit is taken back as usual.
A copy is also followed through `git mv`, after which `git checkout` could put the old version back.
Two earlier tries failed. With guessed copies left alone, `git checkout` undid the other's change. Taking the work tree's version only after a shared line made the wrong answer rarer, and no more.

**Cost.** While such a file has an uncommitted edit of that kind, `checkout`, `restore`, `reset --hard` and `stash` of it are refused. Git counts its lines at each command. Time was not measured.
