# `mews grep` filters out a file that it was given

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews grep -t py hit src/c.go` found nothing, and exited with 0. So did `-g '*.py'` and `-g '!src/**'`. ripgrep always searches a file that is named.

**Cause.** The filters were applied to every path of the search, the first included.

**Fix.** The query's globs let through the path that is searched. That matters only if it is a file, so the command need not ask, and relies on nothing more.

**Cost.** None.
