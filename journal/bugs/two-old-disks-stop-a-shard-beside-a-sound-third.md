# Two old disks stop a shard, though the third has every commit

- **Class:** crash or hang
- **Status:** open
- **Test:** `TestTwoOldDisksCatchUpWithTheThird` in `internal/replication`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If two of a shard's three nodes are put back from copies, it stops, even if the third has every commit. If the third took part in them all, run `mews node confirm` for one of the two, whatever `mews status` advises.

**How it showed.** In a run under faults, two of three nodes were put back from copies while the third stayed up. Two minutes later their shards were still stopped. Commit 6c829ff recovered from that by itself.

**Cause.** It came with the fix for [a shard that serves the past](a-shard-with-two-replicas-lost-serves-the-past.md): a disk that is known to be old now counts as lost.

**Fix.** None has been tried. The third node holds just what it would if the two had committed without it, so to go on by itself could give a wrong answer, which is worse. That is why the other fix stays.
The advice of `mews status` misleads here: it says that too few replicas answer, and to confirm a node only if its data is the newest.
