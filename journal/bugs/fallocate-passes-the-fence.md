# `fallocate` or a mapping changes a file while `--verify` runs

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNoWayOfWritingPassesAVerification` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A program that was left running extended an open file during `--verify`, and the file landed as nobody had tested it. A store to a shared mapping did the same.

**Cause.** `Allocate` did not ask the fence. The pages of a mapping are written back in the name of whoever syncs the file, such as the verifying command.

**Fix.** Both are refused as a write is, and the commit with them. During a verification, no write is taken through a descriptor from before it.

**Cost.** None.
