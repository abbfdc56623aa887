# Without `begin`, MCP lands the calls ahead of a failed one

- **Class:** other promise
- **Status:** open
- **Test:** `TestWithoutBeginCallsThatWereSentTogetherDoNotLandInPart` in `internal/access/mcp`
- **Format or protocol:** unchanged
- **Known issue:** If an MCP client that has not called `begin` sends several changes together and one fails, those ahead of it have landed, as their replies say. Call `begin` first, or start the server with `MEWS_TXN`.

**How it showed.** Of two writes that were sent together, the second was refused, and the tree had the first alone.

**Cause.** Outside a transaction each call is its own commit. The protocol does not mark a batch, so when the first call comes, the server cannot know that another follows.

**Fix.** None can be whole. A host that waits for each answer sends the second call only once it has been told that the first has landed, and one that does
not wait may be later than any pause that the server makes for it. To take the first back would be a second commit, after others have seen half the change.
The calls behind a failure are held back, since by then the server knows.

**Cost.** None.
