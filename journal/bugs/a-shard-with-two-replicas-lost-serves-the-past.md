# A shard with two of three replicas lost serves the past

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestTwoLostReplicasOfThreeStopTheShard` and `TestAReplicaThatMissedASplitIsKnownToBeOldToo` in `internal/replication`, where `TestTwoLostReplicasOfWhichOneLeavesNoTrace` is expected to fail; `TestStatusDoesNotAdviseGivingUpTheOnlyCopyOfACommit` in `internal/node`
- **Format or protocol:** a replica's record, its answers and the record of a split that it skipped gain a flag, in peer protocol 6; stores are read as they are
- **Known issue:** If one of a shard's three nodes is lost or emptied, and a second is put back from a copy and rebooted, the shard may serve the past instead of stopping. After two losses, restore a backup into a new cluster, and put no node back from a copy.

**How it showed.** A and B committed while C was down. A died, and B was put back from a copy. Once A was declared lost, as `mews status` advised, or came back empty, B and C served the old tree.

**Cause.** B's machine had counted more synced writes than the disk held, but that proof was treated like having no count at all.

**Fix.** The replica stores that it has been rolled back, until it has caught up. It then counts itself with the lost and emptied voters, and waits for good if they make a majority.
A replica that the node makes for a split which it has missed gets the mark too; at first it did not, and that shard still served the past.
Status says so, and does not advise `mews node lost`. The newest disk looks old too if the node has run on another in between, so `mews node confirm` lifts the mark, but only when no peer could.
After a reboot, a peer that has seen a later run of the node gives the same proof. Where nothing shows that a disk is old, the advice, the command's help and the operations guide give the condition under which `mews node lost` is safe.
That case has no fix: the two that are left hold exactly what they would after one loss and an ordinary reboot, which must be survived.

**Cost.** Nothing with one replica lost. With two of three nodes put back from copies, the shard now stops even if the third is sound, until a person confirms one of them.
