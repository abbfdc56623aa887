# A scrub passes on blocks that are in memory

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of replication
- **Test:** `TestAScrubFindsDamageToBlocksThatAreCached` in `internal/node`, which shows only the store's cache
- **Format or protocol:** unchanged

**How it showed.** All three disks had a flipped bit. Two nodes had read those blocks before, and reported sound copies, so the third gave up its store. Had they restarted before it was refilled, no copy in use would have been whole.

**Cause.** A scrub read through the store's cache and the kernel's.

**Fix.** A node empties the first, and on Linux asks the kernel to drop the store's files from the second, before a scrub. To check whole files instead would blame a replica for damage to another that shares them.

**Cost.** While a peer is damaged and this node scrubs for it, its caches go cold, at most once a minute. That was not timed.
