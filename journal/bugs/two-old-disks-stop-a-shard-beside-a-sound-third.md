# Two old disks stop a shard, though the third has every commit

- **Class:** crash or hang
- **Status:** partly fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestTwoOldDisksCatchUpWithTheThird`, `TestTwoOldDisksThatCommittedWithoutTheThirdStopTheShard` and `TestALogsEndIsNotBelievedAfterARunElsewhere` in `internal/replication`, where `TestTwoOldDisksOnRebootedMachinesCatchUpWithTheThird` is expected to fail; `TestStatusSaysHowToGoOnFromTheThirdOfTwoOldDisks` in `internal/node`
- **Format or protocol:** the node's file in `/dev/shm` gains 64 bytes for each replica; an older file is read as it is
- **Known issue:** If two of a shard's three nodes are put back from copies, it may stop even if the third has every commit, and it does if both machines are rebooted. `mews status` says how to go on from the third.

**How it showed.** In a run under faults, two of three nodes were put back from copies while the third stayed up. Two minutes later their shards were still stopped. Commit 6c829ff recovered from that by itself.
`mews status` said that too few replicas answered, though all did.

**Cause.** It came with the fix for [a shard that serves the past](a-shard-with-two-replicas-lost-serves-the-past.md): a disk that is known to be old now counts as lost.

**Fix.** Beside its count, the machine's memory now has where each replica's log ends, written after the sync and before the acknowledgement. A commit without the third would be in both of the lost logs.
So if one old replica finds that a voter's log is as new as the one that it lost, no commit is missing: it goes on, and the other then catches up. The record is dropped if a peer knows of a later run that this machine did not see.
Where the shard does stop, status names the old disks and the third node, says what going on would risk, and gives the command.

If neither machine has its memory, no fix is possible. Take two histories. In one, A and B lose power. In the other, C is cut off at that moment, A and B commit, and then they lose power.
With both put back and rebooted, all three nodes hold the same in each, and only in the first may the shard go on. So both are refused; to serve both, as 6c829ff did, gives wrong answers, which is worse.
A record that a pair writes before it commits without the third does not help. The third cannot be told, and on the pair's disks it is put back with them. It would also make every commit wait for the slowest of the three.
The shard also stops if the only machine that has its memory had synced an entry that the third lacks, since nothing shows whether that was committed; or if its node is restarted before it has heard from the others.

**Cost.** One write of 64 bytes to memory for each replica in a sync. Not measured.
