# A fenced job lands old bytes through a child that outlives it

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestAnOrphanOfAFencedJobIsFenced` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** A job in the background read a file, and another agent changed it. After the retry, the job started a child with `&` and exited.
The child wrote the file from the old text, and that landed with exit 0. It could write during `--verify` too.

**Cause.** The fence went by a process's present ancestors. An orphan has none of those that started it.

**Fix.** Before a fence goes up, each program that has been left running is marked through its limit on file locks, which Linux does not enforce, and which every descendant inherits.
The session would have done for the case that was found, but not for a child that leaves it, as a daemon does.

**Cost.** A look through `/proc` at each retry and verification. A program of another user, or one with a hard limit on file locks, cannot be marked, and is known only by its ancestors as before.
