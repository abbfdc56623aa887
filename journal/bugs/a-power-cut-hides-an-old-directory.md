# A power cut hides that a directory is old

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was checking the known issues against the code
- **Test:** `TestAnOldDirectoryIsKnownToBeOldAfterAPowerCut` in `internal/replication`; `TestASingleNodeNoticesAnOldDirectoryAfterAPowerCut` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A node lost power, and came back with a directory from shortly before, as on a volume that loses its last writes. A single node then started without those commits.
In a cluster that had also lost a node for good, the shard served the past.

**Cause.** The count of writes in `/var/tmp`, which [shows a directory to be old after a reboot](a-shard-with-two-replicas-lost-serves-the-past.md), was synced only at the start of a run. So it lost its own last writes with the power.

**Fix.** It is synced after each write of the store, and before that is acknowledged. The two cannot be synced side by side: a count that was ahead would make an ordinary power cut look like an old copy.

**Cost.** Each write of the log waits for two syncs in turn, one of them on the system's disk, which must now be fast too. If that disk stalls, the node counts as down.
Here such a sync takes 0.2 ms. With three nodes and four agents on a very busy machine, the median commit took 23 to 29 ms before and 23 to 31 ms after, in three runs each; that is too noisy to show the cost.
On an idle one, [this and the other fixes together](README.md#what-the-fixes-cost) add about 2.5 ms to a commit.
The figures in the performance guide are from before this.
