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

**Not confirmed.** The rename did not land again on that overloaded machine, so its scene was not seen with the fix. In the heap profiles, the decoded records had been 76 to 80% of what was in use.
With 100,000 new files instead, all 300 watchers got the commit, and nodes peaked at 731 MiB with the fix and 896 without, in one run each.
