# Work that has landed after a retry is reported as aborted

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestTheOutcomeOfARetriedTransactionLeadsToItsWork` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A script gave its transaction to an MCP server, whose client retried and committed. `mews outcome` of the script's ID then said `aborted`, and named no successor. MCP's `outcome` never named one.

**Cause.** The link from an old ID to the one that landed was kept only for a mount.

**Fix.** It is kept for every retry of a kept transaction, and the MCP tool follows it.

**Cost.** One link in `$MEWS_HOME/landed` for each retry, for as long as outcomes are kept.
