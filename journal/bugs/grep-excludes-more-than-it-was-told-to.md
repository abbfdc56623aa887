# `mews grep -g '!NAME'` excludes more than it was told to

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews grep -g '!*test*' foo latest` found nothing, and exited with 0. So did any such search in a mount whose directory, or one above it, had a name that was excluded.
And `-g '!build/'` left out a file called `build`. A comparison of random commands with ripgrep found both.

**Cause.** A name was excluded at any depth from the top of the tree, and a slash at its end was dropped.

**Fix.** A name excludes only what is under the path that is searched. With `/` or `/**` at its end, a pattern excludes only what is in a directory.

**Cost.** None.
