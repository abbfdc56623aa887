# A founder's restart while the cluster grows leaves shards on one replica

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of replication
- **Test:** `TestACallFromBeforeAConfirmationEnds` in `internal/service/router`
- **Format or protocol:** unchanged

**How it showed.** A lone founder was killed and restarted while three nodes joined. With every node up, two shards stayed on it alone, since their moves waited out their ten minutes.

**Cause.** A request between nodes carries the number of the cluster's history, which a restart or a confirmation of the founder changes. A call that was under way went on with the old number, which every node refused, until its deadline. It came with the fix for a mistaken confirmation.

**Fix.** Such a call ends as `unavailable`, as it would have at its deadline, and its caller starts anew.

**Cost.** None.
