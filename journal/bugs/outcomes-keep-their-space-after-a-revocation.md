# One token's outcomes fill the disks, and stay after it is revoked

- **Class:** security
- **Status:** partly fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestOneTokensOutcomesCannotFillADisk` in `internal/node`; `TestAFloodOfOutcomesNeverMakesADiskLow`, `TestAFloodOfOutcomesLeavesAFullDiskRoomToWork`, `TestAFleetBehindOneIdentityIsNotLimitedIfItsOutcomesFit` and, expected to fail, `TestAFloodOfOutcomesDoesNotFillADiskWithTwoReservesFree` in `internal/service/space`
- **Format or protocol:** a node's report of its disk names the identities that it limits; an earlier version names none, so its disk is guarded only by the limits of the others
- **Known issue:** Outcome records stay for 30 days even if their token is revoked, and an identity that stores them as fast as it may can still fill a disk that had only about two reserves free, so that new content is refused: in weeks from two reserves, and in hours to days if the disk is already low. Keep four reserves free, revoke an identity that the log names for the `disk` limit, and add disk space if one has filled.

**How it showed.** A token committed nothing, again and again. It had stored 4 MB of outcomes beside 24 KiB of free space, and was still not refused. Nothing removes an outcome for 30 days.

**Cause.** Records had no limit until a disk was low, and then one that faded in 37 minutes. A leader that took over a second to say whether there was room was taken to have some.

**Fix.** The records must stay, or an answer could change, so the bound is on storing them. Once outcomes take a quarter of their room on a disk, an identity may add to them only at a rate that the disk can bear for 30 days. That follows from what is on the disk, so it needs no account that lasts for weeks, and a restart does not lift it. Each node judges for its own disk, and tells the leaders. In 70 simulated days of flooding, with a restart each day, no disk with four reserves free became low, and a full one kept over a quarter of its reserve. A commit now waits for the leader's answer. The earlier test asked for the records to be dropped, which the promise of a definite outcome forbids, and is replaced.

**What remains.** The records still outlast a revocation, until the outcome retention time ends. The rate never falls to nothing, because a fleet behind one identity must be able to delete files and learn outcomes on a nearly full disk, and mews cannot tell its records from a flood. So a flood took a simulated disk with two reserves free below its reserve in 25 days, and one with a reserve and a quarter in 4 hours. The bound is for each identity, so several together take more.

**Why no further fix is safe.** Each way that is left breaks a promise that matters more.

- To drop a revoked token's records would make a transaction that landed look undecided, to an admin or to the same agent with a new token, and asking would then abort it.
- To stop an identity before the disk is full needs a rate that falls to nothing. That refuses the deletions which would give the room back, and the questions that settle a commit in doubt.
- To let only commits that delete go on bounds nothing: a flood can ask for outcomes instead, and each question stores a record.

**Cost.** What a revoked token stored still stays for its 30 days: at most a quarter of the free space at first, and then under 7% of the rest each day. A fleet behind one identity is slowed if its outcomes of 30 days would take more than twice what is free beyond two reserves; 4,000 agents with the longest records, all on one disk with 250 GiB free, are not. On a full disk that holds many outcomes, such a fleet gets a few thousand deletions and then a few a second for each disk. A commit lays no intent while its outcome's shard has no leader.
