# A node that catches up fills its own disk, and then cannot start

- **Class:** crash or hang
- **Status:** partly fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestAFollowerThatIsShortOfRoomPutsOffWhatItHasMissed` and `TestAFollowerThatIsShortOfRoomTakesWhatWaitsForIt` in `internal/replication`; `TestANodeCatchesUpAtAPaceThatFollowsItsFreeSpace` in `internal/service/space`; `TestANodeKilledInAFlushStartsInTheRoomThatTheFlushHad` in `internal/node`, where `TestALogThatIsLargerThanTheBallastKeepsAFullNodeFromStarting` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A node whose disk has run out altogether, with its reserve and its ballast gone, can exit with `no space left on device` at every start. Catching up is paced so as not to cause that, but other files on the disk can. Nothing is lost: give its disk more room, or, if its shards are serving without it, empty its directory to have it refilled.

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

**Fix, for the overshoot.** A node takes in what was committed without it, from logs and snapshots, at an eighth of its free space each second, and never slower than 512 KiB.
So truncation and compaction give the room back as it goes. It drops the messages that come too soon, and the leader sends them again. Entries that still wait for a majority are never put off.

| Disks | Least free without the pace | With it | Time until healthy, without | With |
|---|---|---|---|---|
| 200 MB | 0 or 1 MiB in 5 runs of 5 | 17 to 26 MiB in 12 runs | 3 s, and once not in 40 s | 9 to 14 s |
| 1 GiB, one run each | 0 | 92 MiB | 14 s | 22 s |

To pace only the logs was tried first. One run in twelve still ran out.

**What remains.** The pace makes a start without room rare, but cannot rule it out: other files can take the disk at any moment, and Pebble cannot open a store without flushing its logs.
A second ballast, kept for starting, has no size that is enough, since a batch grows with the number of replicas. To refuse entries outright would keep deletions out too, and stop a shard if two followers did.

**Cost.** On a disk that is low on space, two more syncs at each start. A node with under a gigabyte or so free catches up more slowly, as above, even if its shard is waiting for it.
