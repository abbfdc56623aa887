# A shard with two of three replicas lost serves the past

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTwoLostReplicasOfThreeStopTheShard`, `TestAReplicaThatMissedASplitIsKnownToBeOldToo` and `TestAnOldDirectoryIsKnownToBeOldAfterAReboot` in `internal/replication`, where `TestTwoLostReplicasOfWhichOneLeavesNoTrace` is expected to fail; `TestStatusDoesNotAdviseGivingUpTheOnlyCopyOfACommit` and `TestARebootDoesNotHideAnOldDirectory` in `internal/node`
- **Format or protocol:** a replica's record, its answers and the record of a split that it skipped gain a flag, in peer protocol 6; every node keeps a small file in `/var/tmp/mews-UID`; stores are read as they are
- **Known issue:** If one of a shard's three nodes is lost or emptied, and a second's whole machine is put back from a copy (or its old directory is started on another machine), the shard may serve the past instead of stopping. After two losses, restore a backup into a new cluster, and put no node back from a copy.

**How it showed.** A and B committed while C was down. A died, and B was put back from a copy. Once A was declared lost, as `mews status` advised, or came back empty, B and C served the old tree.

**Cause.** B's machine had counted more synced writes than the disk held, but that proof was treated like having no count at all.

**Fix.** The replica stores that it has been rolled back, until it has caught up. It then counts itself with the lost and emptied voters, and waits for good if they make a majority.
A replica that the node makes for a split which it has missed gets the mark too; at first it did not, and that shard still served the past.
Status says so, and does not advise `mews node lost`. The newest disk looks old too if the node has run on another in between, so `mews node confirm` lifts the mark, but only when no peer could.
After a reboot, a peer that has seen a later run of the node gives the same proof. So does a second count, in `/var/tmp`, which every node now keeps: it catches any directory that is put back on its own machine.
Where nothing shows that a disk is old, the advice, the command's help and the operations guide give the condition under which `mews node lost` is safe.

What is left is a whole machine put back, to a time within the run that C last saw. No fix is possible. In one history C goes down, B loses power, and A dies. In the other B is copied when it would have lost power, commits with A, and is put back.
B and C hold the same bytes in both. The first is one lost disk and a power cut, which must be survived; the second must be refused.

To refuse both was built and run: a rebooted replica counted as lost whenever a voter was gone. It closed this case. But a voter is also gone when it has just been moved away, or its one old disk lacks the replica.
So 12 of 40 power cuts in the middle of a move, after which one node stayed away, stopped the shard for good, 4 of the first 12 simulation seeds stalled, and `mews node lost` no longer brought a cluster back after a power cut. It was taken out.

**Cost.** [A second sync](a-power-cut-hides-an-old-directory.md) for each, on the system's disk. With two of three nodes put back from copies, the shard [may stop even if the third is sound](two-old-disks-stop-a-shard-beside-a-sound-third.md), until a person confirms one of them.
A reboot no longer hides that, so it happens more often.
