# `--verify` destroys an ignored database or log that it hides

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestVerifyPassesOnASoundTree` in `cmd/mews`; `TestVerifyAddsToAHiddenLog` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If `--verify` hides an ignored log or database as stale, and its command then writes under that name, the earlier content is lost. The tree is not affected. Name such a file with `--verify-with`.

**How it showed.** An ignored SQLite database was hidden as stale. The verification opened it, which made an empty one, and afterwards only that was left. A log that it appended to lost its earlier lines.

**Cause.** Whatever the command had put under a hidden name was taken for a newer product.

**Fix.** A file that was made by an open for reading and writing, and is still empty, gives way to the old one afterwards.

The first try put the old file back after any open that would have kept its content, such as an append. A tester showed that this lands wrong answers: the old `.ninja_log`
came back beside new products, and an old list beside a fresh stamp, so the next build did nothing. And `rm -f x; cat a >> x` makes the same requests as `cat a >> x` while `x` is hidden.
To put back all of the old files together, or to keep a copy of the old one elsewhere, has not been tried.

**Cost.** None.
