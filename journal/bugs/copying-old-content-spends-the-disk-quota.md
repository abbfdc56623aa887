# Copying old content spends the disk quota many times over

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNamingAnOldChunkCostsNoMoreThanStoringIt` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A second import of a file of 32 MiB, which stores nothing, was charged 796 MiB, and its identity could write nothing until that had faded.

**Cause.** Touching a chunk was charged its size times all the time since its last touch, though a touch keeps it for one window at most.

**Fix.** That time is capped at the window for each chunk, so naming a chunk never costs more than storing it.

**Cost.** None.
