# A node that stops while a compaction waits can crash

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a random test of damaged stores, which cancelled its compactions as a node does
- **Test:** `TestANodeMayStopWhileItsCompactionWaitsForATurn` and `TestACompactionStopsWaitingOnceTheStoreAllowsMoreAtATime` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A test's process died with an assertion in Pebble, and then `unlock of unlocked mutex`. It has not been seen in a real node.

**Cause.** Pebble 2.1 keeps the compaction that it has picked to run next. If that one is cancelled while it waits for a turn, Pebble still runs it when the turn comes, and panics.
Any change to the store's files makes it pick again, so the window is tiny unless the compaction ahead is failing. A node cancels its own compactions only as it stops.

**Fix.** The node wraps Pebble's scheduler, and takes that one panic to mean that the turn was declined. Pebble has by then dropped its pick, and changed nothing else.
The test moved to the node's own store and scheduler; it had called Pebble's `Schedule` itself, which no fix outside Pebble could reach.

**Cost.** The fix knows the text of Pebble's assertion, and uses a constructor that Pebble exports for tests. The tests fail if an upgrade changes either.
When the store allows more compactions at a time, the next may start up to 100 ms later than it did.

**Not taken.** Never to cancel: behind a compaction that keeps failing, the node would never stop. No later release of Pebble 2 is out.
