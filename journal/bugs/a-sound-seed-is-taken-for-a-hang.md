# A sound seed of the simulation is taken for a hang

- **Class:** other promise
- **Status:** fixed
- **Found by:** CI, on a slow machine
- **Test:** `TestASlowMachineIsNoHang` and `TestAClockThatCrawlsIsAHang` in `internal/verify/sim`
- **Format or protocol:** unchanged

**How it showed.** `TestSeeds` gave seed 2 up because "the virtual clock crawls", after six minutes of CPU time. The run had passed all its faults, and was in its last reading.

**Cause.** The test was wrong, not the system. It took CPU time for a measure of work that no machine can inflate, but shared cores do inflate it.
On a busy virtual machine and under the race detector, seed 2 passed three times in 326 to 346 CPU seconds, and at bebeeca2, which CI had accepted, in 317 to 354.
Without the detector it takes 55. Its profile is flat, and its work follows the load in every virtual second: there is no busy loop.

**Fix.** Work is counted in allocations. Seeds, faults, load and every demand on the cluster are as they were.

| A run has hung after | Before | Now | The most that sound runs were seen to use |
|---|---|---|---|
| in all | 6 CPU minutes: about 27 million allocations on that machine under the detector, and 140 million without | 100 million allocations | 29 million in the six seeds of CI, and 61 in five of the heaviest of 1,164 others |
| in one virtual second | no limit of its own | 10 million allocations, or 2 CPU minutes | 2.1 million, and 20 seconds |

**Cost.** A run that never ends is still given up, and a busy loop sooner than before. Under the race detector, extra work that is spread over
many virtual seconds and then ends has more room than it had, since it had next to none.

**Not tried.** Pebble's file system in memory copies a whole file at each sync, but that is under a fifth of the cost, which would not have left a safe margin.
