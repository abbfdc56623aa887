# `mews grep` with several `-g` misses a name that has a comma

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients and connectors
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mews grep -g a,b.txt -g x` did not search `a,b.txt`, searched `a` and `b.txt`, and exited with 0. Exclusions went the same way.

**Cause.** The patterns were joined in braces as they stood. So a comma parted them, and one could close another's bracket.

**Fix.** `AnyOf` escapes each comma that is in no braces or class, and lets an invalid pattern be refused by itself.

**Cost.** None.
