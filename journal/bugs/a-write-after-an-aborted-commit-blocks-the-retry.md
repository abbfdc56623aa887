# One write after an aborted commit blocks `mews retry` for good

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAWriteAfterAnAbortedCommitDoesNotHinderARetry` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** In `mews mount`, a commit met a conflict, and a file was edited before the retry. Every `mews retry` then failed, and said to retry.

**Cause.** The file could not be staged in a transaction that had been sent, and a retry first stages everything.

**Fix.** An open for writing is refused while a commit has been sent. What is written through an older descriptor is staged after the retry, as after an expiry. In both cases the path has to be accepted with `mews drop`, since a program may have missed the error.

**Cost.** None.
