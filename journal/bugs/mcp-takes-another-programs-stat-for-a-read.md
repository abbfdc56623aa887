# MCP takes another program's stat for a read

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing what MCP counts as shown
- **Test:** `TestAnotherProgramsStatShowsNothing` in `internal/access/mcp`
- **Format or protocol:** a credit in a kept transaction's journal may have `stat_only`, which an older version ignores

**How it showed.** In one transaction, `mews stat` looked at a file and an MCP client read its first line. `write_file` then replaced all of it.

**Cause.** The journal said that the content had been read, and which commands had looked at the file, but not which of them had read it.

**Fix.** It now says of each command whether it saw only the attributes. A program that has opened the file counts as having read it, however much it took.

**Cost.** One more edit in the journal when a command opens a file that it has looked up. Not measured.
