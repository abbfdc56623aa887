# Git cannot move or remove a link that leads out of the tree

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestGitMovesAndRemovesALinkThatLeadsOut` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git mv` and `git rm` failed for a directory with such a link in it. Once git's own copies of those links were no longer trusted, so did `git stash pop` of their removal.

**Cause.** Git reads each file through the mount before it replaces it, and the mount does not read such a link.

**Fix.** It asks the transaction for the link, after the mount has looked at it. The link still cannot be followed.

**Cost.** One more request for a command that replaces a link. Not measured.
