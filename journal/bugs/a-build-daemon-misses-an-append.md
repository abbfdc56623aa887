# A build daemon passes a verification on a file as it was before `mews append`

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAWatcherMissesAnAppend` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** A daemon kept a file in memory and watched its directory. The task added a bad line with `mews append`. The verification asked the daemon and passed, and the line landed.

**Cause.** [The rule for changes that send no event](a-build-daemon-misses-a-retry.md) left appends out, though they send none either.

**Fix.** They count like any other change.

**Cost.** After `mews append` in a run that verifies, a program that watches the tree has to be stopped, even if the file is only a log.
