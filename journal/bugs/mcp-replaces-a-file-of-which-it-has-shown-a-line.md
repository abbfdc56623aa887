# In a transaction, MCP replaces a file of which it has shown a line or a diff

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatATransactionOnlyReliesOnHasNotBeenShown` in `internal/access/mcp`
- **Format or protocol:** a kept transaction's journal may credit a read to `(not shown)`, which an older version prints as a command

**How it showed.** After a `create_directory` had failed on a file, and the client had read its first line, `write_file` replaced all of it. So it did after `retry` had shown only the diff of a file under a renamed directory.

**Cause.** A read that was credited to no command was taken for another program's, which counts as shown. A failed change and a conflict that is given both leave such reads.

**Fix.** Those reads are marked as not shown. What another program has read in the same transaction still counts, as the guide says, and the journal does not tell whether that was all of the file.

**Cost.** After `mews retry --show` in another process, the client has to read such a file before it replaces it.
