# The watchers of a large commit exhaust a node's memory

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the limits
- **Test:** `TestALimitedChronicleDoesNotDecodeALargeCommit` in `internal/state/mvcc`
- **Format or protocol:** unchanged

**How it showed.** With 300 watchers waiting, a rename of 100,000 entries took nodes with a cache of 64 MiB to 2.3 GiB, and the watchers gave up.

**Cause.** A watcher first asks for a small page, which needs no turn. That decoded the commit's whole record in the change index, which took megabytes, and only then found it too large.

**Fix.** The record's keys are walked where they lie, so a small page costs no more than its limit.

**Cost.** None.
