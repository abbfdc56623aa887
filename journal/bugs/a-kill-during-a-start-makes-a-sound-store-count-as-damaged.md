# A kill during a start makes a sound store count as damaged

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the server
- **Test:** `TestACrashBetweenTheOldLogAndTheNewLosesNothing` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** After a `kill -9` during a start, the next start said "store has tables, but no log". A single node then refused to start. In a cluster the node set its store aside, and when two of three did, confirmed files could not be read.

**Cause.** The check for a lost log holds that a store with tables always has one. But as Pebble opens a store, it flushes the old log and hands it to a background cleaner before it makes the new one. In about a fifth of starts there was no log for half a millisecond. A power cut then, or a disk too full for the new log, could leave the same state.

**Fix.** The store's disk puts off the removal of logs until the new one has been made and its name synced. The check is as strict as before.

**Cost.** A start may wait for the old logs to be removed, about a millisecond for each MiB. A store that an earlier version left without a log still counts as damaged, since nothing tells it from one that has lost its log.
