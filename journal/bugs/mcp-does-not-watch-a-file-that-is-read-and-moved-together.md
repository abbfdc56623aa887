# MCP does not watch a file that is read and moved together

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFileThatIsReadAndMovedTogetherIsWatchedUnderItsNewName` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client sent a read of a file and a move of it together. Its next change was refused, for the old name. Once another had changed the file under its new name, a later change landed without a word.

**Cause.** A read counts only once the client has its reply, and the move took along only what counted already.

**Fix.** A move also renames what the replies still on their way will tell, and is itself taken in only once. An `abort` that is sent with them takes those into account too.

**Cost.** None.
