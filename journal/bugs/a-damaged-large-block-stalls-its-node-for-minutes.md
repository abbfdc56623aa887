# A damaged large block stalls its node for minutes

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** `mews chaos --nodes 3 --duration 15m --seed 3001`, on a busy machine
- **Test:** `TestDamageInALargeBlockIsFoundBeforePebbleHuntsForIt` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** After the `corruption` fault a node stopped answering, and two minutes later it had still not been refilled. The others went on, and no answer was wrong.

**Cause.** Before Pebble reports a bad checksum, it tries 327,680 single bits, each with a checksum of the whole block. Chunks are stored in small pieces for that reason, but a file's
version or a log entry can still be a block of a megabyte. The node was closing its store, to set it aside, and waited for such a read.

**Fix.** The node checks each read of 128 KiB or more itself, and reports damage before Pebble sees the block. The test holds that to Pebble's format, for the day when Pebble is upgraded.

**Cost.** Such a block has its checksum taken twice when it is read from the disk. That was not measured.
