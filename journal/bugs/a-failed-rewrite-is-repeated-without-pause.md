# A rewrite that fails is repeated without pause, and without a word

- **Class:** crash or hang
- **Status:** fixed
- **Test:** `TestARewriteThatFailsIsTriedAgainLater` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** One run in 40 of a simulation seed hung after a bit had been flipped: one store began compaction after compaction, and logged nothing. A real node would have spent a core on it.

**Cause.** Pebble tells only the listener of `BlobFileRewriteEnd` that the rewrite of a file of contents has failed, and begins it again at once. The node stopped that only for errors that it had already taken for damage.

**Fix.** After any failure the node logs it, or reports it as damage, and allows no rewrite for ten seconds.

**Cost.** None.
