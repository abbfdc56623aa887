# A revert that fails in a transaction leaves half of itself staged

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestARevertThatFailsHalfwayStagesNothing` in `client`
- **Format or protocol:** unchanged

**How it showed.** The cluster stopped answering while `mews revert` of 301 files was being staged in a kept transaction. The error did not mention the 150 that it had staged, and the task's commit landed those beside 150 that were not reverted. A token that could write only some of the paths did the same.

**Cause.** Each path was an edit of its own in the journal, with requests between them.

**Fix.** The revert fetches what it needs, plans its steps on a clone of what is staged, and records the difference as one edit.

**Cost.** None measured. A large revert is one large record, where it was many that were each synced.
