# The count on the system's disk stops nodes whose data is sound

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestARecordOfAnEarlierRunCastsNoDoubt` in `internal/replication`
- **Format or protocol:** a store's list of its node's earlier runs gains a count for each, which an older version passes over

**How it showed.** Two of three nodes had their system's disk put back, and kept their newest data. Every shard stopped, and status called their data old. A node whose `/var/tmp` had turned read-only exited.

**Cause.** It came with [the count in `/var/tmp`](a-shard-with-two-replicas-lost-serves-the-past.md). A count of any other run was taken for one of a later run. And one that could neither be kept up nor removed stopped the node, as it must for the count in memory, which vouches for the disk.

**Fix.** The store remembers how many syncs it has of each earlier run, and a count that is no further than that proves nothing either way. The node goes on if it cannot remove the count in `/var/tmp`.

**Cost.** None.
