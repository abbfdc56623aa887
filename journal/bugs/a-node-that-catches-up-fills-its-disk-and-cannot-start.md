# A node that catches up fills its own disk, and then cannot start

- **Class:** crash or hang
- **Status:** partly fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestANodeKilledInAFlushStartsInTheRoomThatTheFlushHad` in `internal/node`, where `TestALogThatIsLargerThanTheBallastKeepsAFullNodeFromStarting` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A node that catches up on a small, nearly full disk can use up its reserve and its ballast, and then exit with `no space left on device` at every start. Nothing is lost: give its disk more room, or, if its shards are serving without it, empty its directory to have it refilled.

**How it showed.** Three nodes had disks of 200 MB, and a raised quota. One was down while the others filled to their reserve. On its return it went from 76 MiB free to none in two seconds, and deleted its ballast.
It was killed and started, waited two minutes for room, and exited. Only mews's files were on that disk. The other two went on. The overshoot repeats in most such runs, and the failed start is rare.
It came again with 22 MB of that disk taken by another file and ten shards being written to, and that store was kept for the figures below.

**Causes.** To open its store, Pebble flushes the logs, and needs as much room as they hold.

1. It deletes the output of an interrupted flush only after that. So a restart needed the room a second time, and each failed start kept whatever room had been made for it.
2. The logs can hold more than the ballast, which is four memtables. Only snapshots are admitted by free space. Entries come at up to 4 MiB for each replica, and all that are waiting are written as one batch.
   The kept store had 26 MB of logs, and its ballast had been 12 MB. A running node also spends the ballast to carry on, so none is left for a start.

**Fix, for the first.** On a disk that is low on space, the node removes the files of contents that its manifest does not name before it opens the store, having synced the manifest.
Pebble would have removed the same files moments later. Unused tables are left, because a log may name a table that is being ingested.

The kept store had 22 MB of such files. It did not open with 24 MiB free before, and now opens with 8. **With 4 MiB or less it still does not, and it had been left with 1.**
In three further runs of the scene two nodes ran out of space, and both started again after a kill.

**Why the second is open.** These were considered, and none was built.

- A second ballast, kept for starting, has no size that is enough, since the batch grows with the number of replicas.
- Smaller batches would bound the logs. But the entries that are on their way still land after the ballast has gone, and take room again as they are applied.
- So a fix must refuse entries by free space. A follower that refuses them also applies no deletions, and if two do, their shard stops. A mistake there would stop healthy clusters, which is worse than one node that waits for room.

**Cost.** On a disk that is low on space, two more syncs at each start.
