# What a follower puts off is sent again for every read

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester who read the fix that paces a follower
- **Test:** `TestReadsDoNotMultiplyWhatAFollowerPutsOff` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** A follower that was short of room [put off](a-node-that-catches-up-fills-its-disk-and-cannot-start.md) an entry. During 500 reads in one second, the leader read it from its store and sent it 500 times.

**Cause.** Every read is a heartbeat. After each, the leader asks where the follower's log ends, and the answer brings the entries again.

**Fix.** A follower that has put entries off leaves that question unanswered until its next tick.

**Cost.** Entries that were put off are offered again ten times a second, and no longer sooner under load. Those copies are still wasted.
