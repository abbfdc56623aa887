# `grep` excludes its own path by a glob with a slash

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients' fixes
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews grep -g '!**/vendor/' hit vendor/lib` found nothing, and exited with 0. So it did with `'!/vendor'`.

**Cause.** Only a bare name was kept from matching the path that is searched, or a directory above it.

**Fix.** A glob that excludes is narrowed to what is deeper than that path, unless it has two `**` or a slash within braces. Unlike in ripgrep, a file that is named must still match `-t`, and a `-g` without `!`.

**Cost.** None.
