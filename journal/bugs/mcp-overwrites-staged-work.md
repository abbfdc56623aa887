# MCP's `write_file` overwrites what another program has staged in the same transaction

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatAnotherHasStagedIsNotOverwritten` and `TestWhatTheClientHasStagedMayBeOverwritten` in `internal/access/mcp`
- **Format or protocol:** no change

**How it showed.** Two servers shared a transaction. One read a file, the other edited it, and the first then replaced it without a word.

**Cause.** Once the transaction had read a file, the server left the check to the cluster, which checks only what others commit.

**Fix.** If something is staged at the path, it must be what the client knows, or what its own appends and swaps made of that.

**Cost.** One more read is asked for if a retry has changed a file that the client has also appended to, swapped in or moved, or if it sent an edit, an append or a swap together with its read. Not measured.
