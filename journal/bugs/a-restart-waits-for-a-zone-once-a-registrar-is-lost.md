# A restart waits for a zone that is down, once another node has been declared lost

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestARestartDoesNotWaitForAZoneOnceARegistrarIsLost` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** Six nodes. A zone and one more node were down, and a node restarted. It waited for its registrars, rightly. But when that one node was declared lost it went on waiting, until the zone came back or it was restarted again.

**Cause.** It came with the fix for [a machine that is put back with its memory](a-machine-put-back-with-its-memory-vouches-for-itself.md). Registrars are chosen at the start, so that no zone has half of them. Without the lost one, the zone that was down did.

**Fix.** When that happens the node chooses its registrars again. At first it then forgot the old ones, which [lost a commit](new-members-stand-in-for-a-nodes-registrars.md).

**Cost.** If the nodes that are left are too few to have registrars, that start believes the machine's memory, like any later one.
