# A node that stops while a compaction waits can crash

- **Class:** crash or hang
- **Status:** open
- **Found by:** a random test of damaged stores, which cancelled its compactions as a node does
- **Test:** `TestANodeMayStopWhileItsCompactionWaitsForATurn` in `internal/service/replica` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A node that is stopping while it reclaims space can end with a panic in Pebble's `runPickedCompaction`, most likely if its store is damaged. Nothing is lost: start it again.

**How it showed.** A test's process died with an assertion in Pebble, and then `unlock of unlocked mutex`. It has not been seen in a real node.

**Cause.** Pebble 2.1 keeps the compaction that it has picked to run next. If that one is cancelled while it waits for a turn, Pebble still runs it when the turn comes, and panics.
Any change to the store's files makes it pick again, so the window is tiny unless the compaction ahead is failing. A node cancels its own compactions only as it stops.

**Why it is open.** Never to cancel them would close it, but a stop would then wait while a shard's keys are compacted through every level. That was not tried. The fix belongs in Pebble.
