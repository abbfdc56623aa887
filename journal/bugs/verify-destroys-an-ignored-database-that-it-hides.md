# `--verify` destroys an ignored database or log that it hides

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestVerifyPassesOnASoundTree` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An ignored SQLite database was hidden as stale. The verification opened it, which made an empty one, and afterwards only that was left. A log that it appended to lost its earlier lines.

**Cause.** Whatever the command had put under a hidden name was taken for a newer product.

**Fix.** A file that was made by an open which would have kept the old content gives way to the old one afterwards, unless that was empty.

**Cost.** What the verification wrote in such a file is lost, and the old one is still stale, so it is hidden from the next too.
