# A run in an inner repository commits a file that both the tree and the outer repository ignore

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The tree ignored `.env*`. The outer repository had `!.env.*` and then `.env.local`. A run in the inner one committed `.env.local`.

**Cause.** [A fix](a-run-in-a-submodule-commits-what-the-whole-tree-ignores.md) kept the outer repository's `!` lines, but not the later lines that narrow them.

**Fix.** A rule from above holds unless the outer repository's rules, taken together, exempt the path.

**Cost.** None.
