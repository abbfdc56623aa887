# Junk under the history's name stops git for everybody

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNoCommitTurnsGitAgainstOthers` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Four bytes in any subdirectory made `git commit`, `stash`, `checkout` and `log` fail for the whole project. A path of nearly 4,096
bytes did the like in its directory.

**Cause.** Every command that may print `HEAD` looks for histories, and passed on the error. The long path could be chosen to stand for its directory
in a miniature.

**Fix.** A history that is found damaged, when it is opened or later, is passed over, and commands about the past say so. Damage to its older trees or
contents still fails the command that reaches them. A path of over 3 KiB is never chosen.

**Cost.** None that was measured.
