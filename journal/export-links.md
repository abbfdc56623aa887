# Links in an export

**The problem.** An export wrote nothing outside its directory, but it made any link that the tree had. The next program
to run there, such as a build or an editor, followed it. A directory with `HEAD`, `objects` and `refs` is also a
repository to git, which runs what its `config` says, so leaving out `.git` was not enough.

**Which links.** Cleaning the target as text passes `b -> a/..`, which is outside once `a -> .` exists. Resolving each link
against the tree is exact, but a later commit can change the answer for a link that it does not touch, and a file
system that folds case resolves differently. The rule chosen needs only the link: climb first, no higher than the top,
and then only descend. It also refuses the harmless `d/../f`. A random test lets the host resolve what was written.

**Bare repositories.** Git demands a valid `HEAD`, so that one file is left out. Judging it by its content was a wrong
guess for `--git`: a committed `.gitattributes` can convert a harmless blob into a valid `HEAD` as it is checked out.

**The work tree.** To record a link in a commit and keep it off the disk takes sparse patterns or skip-worktree bits in the
user's repository, in steps that a crash can part, and their next checkout may write it after all. So it is left out of the commit,
unless the repository is bare. What the branch had already stays, or the first export would commit the removal of the owner's own
links. The cost is that a bare repository which the owner had committed, as a test fixture say, stays one, and agents can edit its settings.

Restoring a backup writes only to a cluster, so it needed nothing.
