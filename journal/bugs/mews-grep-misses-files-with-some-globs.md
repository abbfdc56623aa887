# `mews grep -g` misses files that ripgrep finds

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `-g '/d/*.go'` found nothing, and nor did `-g '!*.go' -g b.go`.

**Cause.** A leading slash was taken for a path of the host, and an exclusion always won, where in ripgrep the last pattern does.

**Fix.** A leading slash anchors the pattern. An exclusion before the inclusions holds only for directories. One between two inclusions is refused.

**Cost.** None that was measured.
