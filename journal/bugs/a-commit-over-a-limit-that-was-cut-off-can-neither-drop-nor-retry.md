# A commit over a limit, once it has been cut off, can neither `drop` nor `retry`

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAChangeOverALimitCanBeDroppedAfterItsCommitWasCutOff` in `client`
- **Format or protocol:** unchanged

**How it showed.** A transaction removed too large a directory, and `mews commit` was killed. `retry` then failed with `too-large` and said to drop the directory, and `drop` said to retry.

**Cause.** A transaction that has been sent takes no change, and a retry has to check all that it holds.

**Fix.** `drop` is allowed once the cluster has said that the transaction has aborted. A retry writes that down even if it then fails.

**Cost.** None.
