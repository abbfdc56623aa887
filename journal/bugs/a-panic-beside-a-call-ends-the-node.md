# A panic in a goroutine that works for a call ends the node

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAPanicWhileWorkingForACallEndsOnlyThatCall` in `internal/service/router`, and `TestAPanicOverAnInterestEndsOnlyItsStream` in `internal/service/notice`
- **Format or protocol:** unchanged

**How it showed.** By reading, and with panics that the tests inject. No request is known to cause one: 400,000 random patterns and pairs of files found none in matching or in line diffs. But a stored file that did would end each node that searched or folded it, long after its writer's token was revoked.

**Cause.** Only the goroutine that took a call recovered from a panic.

**Fix.** Package `shield` stands around calls to the node's own replicas, the parts of a scattered call, the search of a large file, a commit's clearance, the reading of a `Listen` stream, and folds. It logs the same error as before, which fails the simulator and the chaos test. A panic while a log entry is applied still ends the node, since the replica may be half changed.

**Cost.** One deferred call in each of those places. Not measured.
