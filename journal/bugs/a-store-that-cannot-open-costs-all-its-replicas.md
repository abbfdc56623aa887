# A store that cannot be opened costs all its replicas, so two such stop a shard

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestTwoStoresThatCannotBeOpenedStopTheirShards` (expected to fail) and `TestAMissingFileOfContentsCostsNoGoodCopy` in `internal/node`
- **Format or protocol:** A missing `.blob` file is replaced by an empty one, which an older version takes for damage too.
- **Known issue:** Damage that keeps a node's store from opening (in its manifest, its log or its own records, or a lost table) counts as a lost disk, so two such nodes stop the shards that they share; so can a damaged node that is refilled from two whose own damage has not yet been found. No answer is wrong and the old stores stay in `damaged-*`, but unless you can mend one you must restore a backup.

**How it showed.** With one bit flipped in the manifest of each of two nodes, both set their stores aside, and nothing was served, though each still had every byte
of every file. With one node down, a second that had lost one file of contents did the same.

**Cause.** Pebble opens a store whole or not at all, and all of a node's replicas are in one store.

**Fix.** A lost file of contents is the one case in which it is known what is missing: the tables still have every key. An empty file now stands in for it, the reads
that need it fail, and the node keeps its store until its shards can spare it. For the rest, the two ways to open such a store both risk a wrong answer. To skip a bad record or
a lost table brings back whatever it had replaced or deleted, and nothing says which keys those were. To stop at the bad record gives an old copy of the disk, and two old copies
of three can together have forgotten an acknowledged commit. So the store is kept, and not used. The test also shows that once it is mended and put back, all is served again.
Nothing scrubs, so a replica counts as sound until a read has met its damage.

**Cost.** A node that has lost a file of contents is refilled about a second later.
