# MCP shows a name that is not UTF-8 as another

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestANameThatIsNotUTF8IsNotShownAsAnother` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** Listings and searches gave `caf\xe8` and `caf\xe9` as one name, ending in U+FFFD, which no file had. To write it made a third file.

**Cause.** JSON holds only UTF-8, and the encoder replaces any other byte.

**Fix.** Such a name is quoted, as one with a line break is. The tools still cannot take it, as the guide now says.

**Cost.** None.
