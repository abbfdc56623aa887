# Freed blocks take a node past its cache plus 1 GiB

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing [a leak beside it](a-node-keeps-every-large-commit-that-it-waited-for.md)
- **Test:** `TestTheHeapLeavesRoomForWhatIsHeldOutsideIt` in `cmd/mews`, of the rule only; the figures here were measured by hand
- **Format or protocol:** unchanged

**How it showed.** In a burst of 120 appends of 4 MB, a node with a cache of 64 MiB reached 1,104 MiB, with about 250 MiB of its heap in use.

**Cause.** Go's soft limit left a fixed 256 MiB for all that is neither heap nor cache. The store takes its blocks from malloc, which keeps large ones that have been freed. With malloc told to give those back, the peak was 870 MiB.

**Fix.** Each second the node measures what it holds outside Go's heap, and lowers the limit to match, by 256 MiB at most. The peak was then 1,002 MiB in 400 appends.

**Cost.** More garbage collection while over 128 MiB is held outside the heap and the cache. Not measured.
