# A long task starves on a file that changes once a minute

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAFirmHolderKeepsAFileThatManyWantOnlyNowAndThen`, `TestAHotFileIsHeldForAFewShortTurns` and `TestATurnOutlastsALostAttemptAndEndsWhenTheTaskLands` in `internal/service/notice`
- **Format or protocol:** unchanged

**How it showed.** A task lost every attempt that outlasted seventeen changes to a file, however far apart. And one that thought for only 5 s after reading a hot file never landed.

**Cause.** The seventeenth waiting writer went past even a firm holder, and marked the path hot. Holders of a hot path were ignored.

**Fix.** A queue now breaks a firm reservation only if it forms at the hot rate: seventeen within 32 s. A firm holder that has just read a hot path gets a turn of 10 s (`notice/turns.go`).
The first try tied the turn to the transaction, and the task still lost all twelve attempts: the file can change between a read and its hold. So the turn now lasts into the next attempt.

**Cost.** More writers may wait for a firm holder, for up to its 20 minutes. The writers of a hot path may wait for up to 20 s in a minute, while starving tasks read it.
