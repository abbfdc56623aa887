# Git in a mount prints stand-ins for the parents of a commit

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestParentsAndUnchangedCommitsArePrintedAsInAClone` in `internal/access/git/past`
- **Format or protocol:** unchanged

**How it showed.** `git show REV^@` printed the parent's ID with another message and another diff. `git log --boundary -- PATH` did the same for the boundary,
and `git log --sparse -- PATH` left out the commits that had not changed the path. All exited with 0.

**Cause.** A miniature has only the cluster's commits that changed the paths, and the parent of one is only an ID with the right tree. These three print what is left out.

**Fix.** With `--sparse` or `--boundary`, the paths do not narrow the miniature. Where the parents of a named commit are printed, it goes one commit deeper, and runs no commits together.
`^REV^@` is refused as an unknown revision, as before; `--not REV^@` works.

**Cost.** With those options, a command that names a path takes as long as one that names none. `git show REV^@` fetches the changes of every commit between the revisions that it names.
