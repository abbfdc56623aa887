# An old disk that is brought back to its first machine serves the past

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of replication
- **Test:** `TestALogsEndIsNotBelievedIfTheStoreHasRunSince` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** A node was moved to another machine, where it made a commit with one peer. That peer's disk was lost, and the node was put back from a copy. It rightly waited. Moved back to its first machine, it served the tree without the commit.

**Cause.** That machine still remembered where the node's logs had ended before the move, and the third replica had that much. Such a memory was dropped only when a peer told of a later run that was news, and the store knew of those runs already.

**Fix.** At a start, the remembered ends are also checked against the runs that the store knows of.

**Cost.** None. The shard waits, as it did on the other machine.
