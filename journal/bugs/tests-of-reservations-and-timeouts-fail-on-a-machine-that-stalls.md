# Tests of reservations and of timeouts fail on a machine that stalls

- **Class:** other promise
- **Status:** fixed
- **Found by:** stopping the tests of `client` for 1 to 6 s at random
- **Test:** `TestAYoungerWriterWaitsForAReservationAndAnOlderDoesNot` in `client`
- **Format or protocol:** unchanged

**How it showed.** That test, `TestACommitThatIsToldReservedAgainAndAgainStaysOpen` and `TestACommitThatMakesProgressOutlastsTheTimeout` each failed in 2 runs of 4.
In the first two a commit landed that should have waited. In the last the commit "made no progress within the timeout".

**Cause.** The bug was in the tests. A reservation has a lease of 3 s, and ends if its holder is silent for longer. A step of 1.5 s and a stall together exceed a timeout of 8 s.

**Fix.** They run on [virtual time](a-test-of-long-tasks-fails-on-a-machine-that-stalls.md), with the same times and assertions. So do the other tests of `client` and
`internal/service/guard` that need a reservation to last, and four of `internal/node` in which a step must beat a short retention time. Those were not seen to fail.

**Cost.** Each has one thread, and its disks in memory.
