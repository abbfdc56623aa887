# MCP's conflicts show a name that is not UTF-8 as another

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAConflictDoesNotShowANameAsAnother` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** The replies of `commit` and `retry` gave `caf\xe9` with U+FFFD, in the list and in the diff.

**Cause.** Only listings and searches quoted such a name.

**Fix.** Any byte of a reply that is not UTF-8 is spelled out as it is sent.

**Cost.** None.
