# An MCP server's listing is not relied on

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnMCPServersListingIsNotClaudesIndex` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** A `git ls-files --recurse-submodules` that an MCP server ran for the model passed for Claude Code's own index of files, and so was no read.

**Cause.** A server inherits the variable by which Claude Code was known.

**Fix.** A parent that has the variable which Claude Code gives to its servers is not taken for Claude Code.

**Cost.** None.
