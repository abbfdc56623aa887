# A compaction that fails is repeated without pause

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the simulation
- **Test:** `TestACompactionThatMeetsAKnownBadBlockPauses`, `TestACompactionThatCannotOpenAFileOfContentsPauses` and `TestARewriteThatFailsIsTriedAgainLater` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** Two seeds of the simulation hung now and then after a bit had been flipped: one store began compaction after compaction. A real node would have spent a core on it.

**Cause.** Pebble begins a failed compaction of the first level again at once, and so it does the rewrite of a file of contents. The node paused only after a failed checksum,
and a block that it knows to be bad is refused before that. Of a failed rewrite, Pebble tells only the listener of `BlobFileRewriteEnd`, which ignored it.

**Fix.** When reads of known bad blocks come in quick succession, every sixteenth pauses. To pause them all held up clients' reads too, and hung a simulated node that was closing.
A failure to open a file of contents always pauses. After a failed rewrite the node logs the error, or reports it as damage, and allows no other for ten seconds.

**Cost.** None.
