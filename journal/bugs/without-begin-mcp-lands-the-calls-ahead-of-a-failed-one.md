# Without `begin`, MCP lands the calls ahead of a failed one

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestWithoutBeginCallsThatWereSentTogetherDoNotLandInPart` and `TestWithoutBeginCallsThatWereSentTogetherLandInOneCommit` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** Of two writes that were sent together, the second was refused, and the tree had the first alone.

**Cause.** Outside a transaction each call was its own commit, made before the server had looked at the calls behind it.

**Fix.** A change outside a transaction waits until no call has arrived for 50 ms. The changes that are then waiting, and the reads between them, are made in one transaction.
If one fails or is cancelled, none lands, and each reply says so.

The protocol marks no batch, so arrival is all that there is to go by. A call that comes later than that, or only once the last has been answered, was not sent together with it.
When the server must answer the first call, such a client has sent exactly what one with a single change has sent, and that one's change has to land. It needs `begin`, as the guide says.

**Cost.** Each change outside a transaction takes 50 ms longer, or each batch of them. Two subagents that share a server, and whose changes come within 50 ms, succeed or fail together.
