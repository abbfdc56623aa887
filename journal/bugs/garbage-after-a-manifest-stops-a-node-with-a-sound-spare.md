# Garbage after a manifest stops a node that has a sound spare

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of replication
- **Test:** `TestEitherManifestIsEnough` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** With 100 random bytes appended to its manifest, a single node refused to start, unless they happened to look like a torn write.

**Cause.** The spare replaced a damaged manifest only if it was no shorter, lest it had lost the very record that was damaged.

**Fix.** It also does if the manifest is the whole spare and then bytes that have neither a record's type nor its length. The test now also removes each of the two.

**Cost.** About one such tail in a hundred resembles a record, and is still refused. If the spare is cut exactly between two records, and the manifest's next header is overwritten too, the two harms now pass for one.
