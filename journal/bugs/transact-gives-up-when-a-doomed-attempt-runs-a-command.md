# `Transact` gives up when a doomed attempt was running a command

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestADoomedAttemptIsRedoneHoweverItReportsItsCancellation` in `client`
- **Format or protocol:** unchanged

**How it showed.** A function that ran a child under its context met a conflict, and `Transact` returned "signal: killed" in place of running it
again.

**Cause.** Only an error that matched `context.Canceled` was taken for the cancellation.

**Fix.** Once the attempt is doomed, any error is, unless its outcome is unknown or the function has ended the transaction itself.

**Cost.** None.
