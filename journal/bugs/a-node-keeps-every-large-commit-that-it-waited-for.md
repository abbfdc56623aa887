# A node keeps in memory every large commit that it has waited for

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the developer who was measuring the nodes' memory under a burst of large appends
- **Test:** `TestAnAttemptThatIsRememberedDoesNotKeepItsWritesInMemory` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** 48 clients appended 4 MB at a time to one file. Its leader, with a cache of 64 MiB, held 1.1 GiB after 120 appends and 2.1 GiB after 400. Any writer could so take a node to 16 GiB, and revoking its token would free nothing.

**Cause.** A shard decodes a stored prepare without copying, so the attempt's transaction ID pointed into those bytes. A node remembers the last 4,096 attempts that anyone has waited for, and so kept all their writes.

**Fix.** The shard copies the ID. Nothing else of an intent is kept after it has been resolved. With [room for what malloc holds](freed-blocks-take-a-node-past-its-memory.md), the fullest node held 1,002 MiB after 400 appends.

**Cost.** One small allocation for each prepare.
