# A `begin` or a `commit` divides MCP calls that were sent together

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestACallThatBeginsNothingDoesNotDivideABatch` and, expected to fail, `TestABeginOrACommitDoesNotDivideABatch` in `internal/access/mcp`
- **Format or protocol:** unchanged
- **Known issue:** Of MCP calls that are sent together, the changes ahead of a `begin`, or of the `commit` of an open transaction, land even if a change behind it fails; their replies say that they have landed. Send `begin` first and `commit` last.

**How it showed.** A write, an `outcome` and a write that failed were sent together, and the first write landed. The same happens with `begin` or `commit` in the middle.

**Cause.** A batch ended at the first call about a transaction.

**Fix.** Outside a transaction, only `begin` ends a batch. The other such calls see nothing of it, and keep their turns.

What remains is two transactions that the client has asked for, each of which lands whole or not at all. Calls run in order, so the first is decided before the second can fail.
To keep the promise, the server would have to merge them, or to refuse every commit that has a change waiting behind it. The refusal was tried, and makes the test pass. But the calls behind a refused commit still run,
in the transaction that stays open. So a script of several transactions that is sent without waiting lands as one, or not at all, and an `abort` that was meant for the second throws away the first. That is worse, and was undone.

**Cost.** None.
