# The simulation hangs when a fault strikes a node that is starting on a slow disk

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the simulation, seed 30307
- **Test:** `TestAFaultWaitsForASlowStart` in `internal/verify/sim`
- **Format or protocol:** unchanged

**How it showed.** One seed of 545 ended with "the virtual clock stands still at 8.8s". The bug was in the simulator: a real node has no such lock.

**Cause.** A simulated machine held a `sync.Mutex` while its node started. The node synced the list of its registrars, and a fault had made syncs wait up to 601 ms.
Meanwhile another fault came to copy that machine's disk, and waited for the mutex. Virtual time stands still while a goroutine waits for a mutex, so the sync never ended.

**Fix.** The machine's lock is a channel, so the clock runs on. Every fault takes that same lock.

**Cost.** Such a fault strikes when the start has ended, so the simulation still crashes no node in the middle of its start. Plans and the watchdog's limits are unchanged.
