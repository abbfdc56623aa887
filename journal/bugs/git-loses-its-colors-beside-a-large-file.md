# Git loses its colors beside a large file

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestALargeFileDoesNotChangeHowGitPrintsToATerminal` in `internal/access/git/mini`
- **Format or protocol:** unchanged

**How it showed.** With a file of over 16 MiB among those that a command was about, `git diff` on a terminal had no colors, and `--stat` was 80 columns wide.

**Cause.** The stand-in's size and hash are taken out of git's output, so git wrote to a pipe.

**Fix.** If the pipe leads to a terminal, git is told what it tells itself when it has a pager. `--no-color` and `color.ui` still hold.

**Cost.** None.
