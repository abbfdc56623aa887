# MCP writes without checking the other files that were read

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAChangeToAnotherFileThatWasReadRefusesTheNextChangeOnce` and `TestAChangeToAListingOrASearchRefusesTheNextChangeOnce` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client that never calls `begin` read an interface, another changed it, and the client's use of the old one landed without a word.

**Cause.** Only the file being written was compared with what the client had seen.

**Fix.** Each change, and each commit, first looks at every file that the client has read and that the open transaction does not answer for. If any
has changed it is refused, names them, and stops watching them. Outside a transaction those looks are part of the change's own commit. The first fix left out
listings and searches, so a rename could still miss a new caller that a `grep` would have found. The last 16 that were made outside a transaction are
now made again, and compared path by path, but for the paths that the client has changed itself.

**Cost.** One stat, 16 at a time, for each such file at each change, up to 16 listings or searches, and one refusal for a change that did not matter. Not measured.
