# A stopping node answers `internal`, even to the repeat of a commit that has landed

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestACallIsToldUnavailableWhateverStopsTheNode` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** In a rolling restart, HTTP calls that arrived as a node stopped got `internal: stopped`, or `corrupt` if it was giving up a damaged store.
After such an error a caller may take it that its commit has not landed, and make it again.

**Cause.** A call that is cut short is answered with the cause of its context, and the node's context had as its cause whatever had stopped the node.

**Fix.** That cause is now always `unavailable`. The node keeps its reason apart, for its log and its exit.

**Cost.** None.
