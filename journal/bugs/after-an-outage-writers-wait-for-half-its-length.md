# After an outage, a second attempt holds others up for half the length of the outage

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestATasksAgeIsToldByClusterTime` in `internal/service/notice`
- **Format or protocol:** `Yield` gains `now`. Older nodes ignore it; nothing to do.

**How it showed.** After all nodes had been down for 20 s, a new `mews put` waited 12 s for a tentative holder, in place of a moment.

**Cause.** The hub took a cluster timestamp from its own wall clock to tell a task's age, and cluster time does not count an outage.

**Fix.** The coordinator sends the present in cluster time, and the hub uses that for the age, and for the work that it credits.

**Cost.** On a node that has been idle, one more call to the oracle, beside the prepare.
