# On a busy machine a command misses its turn in a mount, and the commit is refused

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestATurnIsGivenWhileASignOfLifeIsHeldUp` in `client/internal/attach`
- **Format or protocol:** unchanged

**How it showed.** By reading, and then in a test that holds one goroutine up. The mount's writers waited ten seconds, and the transaction was tainted for a command that had been "stopped".

**Cause.** A sign of life set a write deadline of a tenth of a second, and cleared it afterwards. If its goroutine was kept waiting in between, the byte that gives the caller its turn met that deadline, and was never sent.

**Fix.** Each write sets its own deadline, of ten seconds.

**Cost.** None.
