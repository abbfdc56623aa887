# MCP takes a later diff for news of an earlier change

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients' fixes
- **Test:** `TestADiffTellsOfAChangeOnlyIfItStartsFromWhatWasRead` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client read a file, which changed before `begin` and again after a search. `retry` showed only the second change, and work that rested on the first version landed. So it did if `retry` gave only the name of a file that had been removed and made again.

**Cause.** Whatever `retry` showed of a path was taken to bring the client from the version that it had read to the present one.

**Fix.** It does so only if it has lines and starts from that version, or if there is no content on one side. Otherwise the next change is refused once, and names the file.

**Cost.** One lookup for each diff of a file that was read before `begin`.
