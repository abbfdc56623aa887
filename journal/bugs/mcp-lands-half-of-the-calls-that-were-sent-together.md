# MCP lands half of the calls that were sent together

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCallsThatWereSentTogetherDoNotLandInPart` and `TestABeginThatItsSchemaRefusesLetsNothingLandSingly` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** Of two writes and a commit that were sent together, the first was refused and the commit landed the second. And a `begin` with a
null argument failed, and the write behind it landed at once.

**Cause.** A commit did not know that a call ahead of it had failed, and the schema refused `begin` before the server noted that one was wanted.

**Fix.** The server reads ahead, and so knows which answers each call was made without. A commit, or a change outside a transaction, is refused if one
of those is a failed change. Every call passes one place before its schema, which notes a `begin` and takes null for absent. For the
changes ahead of a failure without `begin`, see [that bug](without-begin-mcp-lands-the-calls-ahead-of-a-failed-one.md).

**Cost.** The answer to a failed change waits 50 ms for the rest of its batch.
