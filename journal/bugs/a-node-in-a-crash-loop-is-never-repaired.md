# A node in a crash loop is never repaired

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOutagesAddUpUntilANodeHasStayedUp` in `internal/service/steward`
- **Format or protocol:** unchanged

**How it showed.** A node died 0.7 s after each start, and was started again 2 s later. Its shards had two replicas for most of the time, beside a spare node,
long after `--repair-after`.

**Cause.** One answered survey made the steward forget how long the node had been down.

**Fix.** Outages add up, and are forgotten only once the node has stayed up for a minute, or for `--repair-after` if that is shorter. From its second outage on,
a node that has used up its time is replaced, and given nothing, even while it is up. A new steward starts the count again.

**Cost.** Several restarts in quick succession can now start a repair. After an outage the steward surveys each second for up to a minute.
