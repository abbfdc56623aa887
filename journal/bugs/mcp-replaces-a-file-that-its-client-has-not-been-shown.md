# MCP replaces a file that its client has not been shown

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOnlyAFileThatHasBeenShownIsReplaced` and `TestNeitherAMoveNorAPeekStandsForARead` in `internal/access/mcp`; `TestMCPDestroysOnlyWhatItHasShown` in `internal/verify/given`
- **Format or protocol:** unchanged

**How it showed.** `write_file` undid another's commit after the server had restarted, after an `edit_file` of a file that had not been read, and in a
transaction, after a `move_file` or a `peek` of a file that was read before it.

**Cause.** The server let through any path of which it knew nothing. And it took whatever was seen during a transaction for something that the
transaction had read, and that the cluster would check.

**Fix.** An existing file is replaced only if the client has been shown all of that content, or the open transaction has shown it all and still relies
on it. Pages add up. A move carries along what was known, a peek is never the transaction's, and an edit is a sight of a part. The journal credits
reads that were shown whole to a command of their own, so that a later server can tell them from the rest.

**Cost.** A client must read a file before it replaces it, and again after a restart outside a transaction. A file that cannot be read whole or in
pages can only be edited, or moved out of the way. A whole read in a transaction writes one more edit to the journal. Not measured.
