# One missing empty file on one node deletes large files from every replica

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAStoreThatHasLostAFileIsNeverTakenForAWholeOne`, `TestAStoreWithKeysButNoFormatIsDamaged` and `TestNoChunkIsDroppedOnOneReplicasWord` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A node lost `store/marker.manifest.*`. It started without complaint, and denied committed files. When it came to sweep, it found that no file
named any chunk, and had all replicas drop them. A single node deleted its own tables.

**Cause.** Without the marker, Pebble makes a new store, deletes the old tables, and replays the log, which had the shards' descriptors but not their data. The
missing format key was simply written again. And the sweep took its census of each shard from one replica.

**Fix.** Before Pebble opens a store, data without a manifest is called damage, and so are tables without a log. A store that has keys but no format key is
damaged too. The sweep takes the census of each part of the tree from two nodes, and keeps whatever either names.

**Cost.** The sweep reads the lists of chunks twice; the time was not measured. It waits while only one replica of a shard can answer.
