# A snapshot obeys an attribute line that git ignores, and drops a change

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestASnapshotLeavesOutNoChangeThatACloneWouldLack` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** Under `*.bat text eol=crlf # for cmd.exe`, an agent changed a file's line ends. The export left that out, and a clone had the old ones.

**Cause.** [A fix](an-export-commits-files-that-git-had-only-converted.md) leaves out what a checkout would make anyway. But git passes over a whole line if one of its words names no attribute.

**Fix.** So does mews. It also takes `-text=x` for `-text`, as git does.

**Cost.** None.
