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

**Cost.** A run that never ends is still given up. Under the race detector, extra work that is spread over many virtual seconds and then ends has more room
than it had, since it had next to none. These defects were put into seed 1, which takes 8 CPU seconds without them or the detector:

| Defect | Given up after |
|---|---|
| the client retries a call with no pause, or with one of 1 µs | 4 CPU seconds |
| a loop that allocates, and sleeps for 1 µs | 3 CPU seconds |
| a loop that allocates nothing, and sleeps for 1 µs | 2 CPU minutes |
| a loop that allocates nothing, and takes about 20 CPU seconds in each virtual one | at first never; the old limit gave it up after 6 CPU minutes |

For the last kind a rule was then added: a run may use the old 6 CPU minutes, plus 30 µs for each allocation. Put into seed 1, without the race detector, such a loop was given up after 7 min 36 s of CPU time.

**Not tried.** Pebble's file system in memory copies a whole file at each sync, but that is under a fifth of the cost, which would not have left a safe margin.
