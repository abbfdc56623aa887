# The last watchers of a large commit time out

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestAWatcherOutlastsItsTimeoutInAQueueThatMoves` in `internal/node`
- **Format or protocol:** unchanged; a page of `Watch` may now be empty even if `until` is set

**How it showed.** Of 300 `mews watch` processes on three nodes of two cores, five gave up after 30 s on a commit of 100,000 entries, with "no answer in time".

**Cause.** Large pages [take turns](watchers-of-a-large-commit-fill-the-nodes.md), and 300 of them took 32 s. A client cannot tell a place in that queue from a call that makes no progress.

**Fix.** A watcher that has queued for three seconds, while others were served, is given an empty page and asks again. Every client already did that. If the queue does not move, the call times out as before.

**Cost.** Each waiting watcher makes one more call every three seconds.
