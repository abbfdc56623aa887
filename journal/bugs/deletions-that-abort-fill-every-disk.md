# Deletions that abort fill every disk

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestDeletionsThatAbortStopShortOfTheFreeSpace` and `TestALargeDeletionLandsOnAFullDisk` in `internal/node`
- **Format or protocol:** a large deletion may be refused with `no-space`

**How it showed.** A token that was over its quota sent commits of 200 bytes, each with a stale read and the removal of 8,000 files with long paths. Each laid 32 MB of intents and aborted. In under a minute two of three disks of 1 GiB were at zero, and their nodes could not start again.

**Cause.** A prepare that only deletes passed every check of space, however large it was and however often it came.

**Fix.** Each node charges an identity for the bytes of such prepares, apart from its quota, and a leader refuses one of over 1 KiB while that charge is above a quarter of what any voter has free. To validate before preparing would not do: a commit can also be given up, or doomed while it prepares. Nor is a deletion that lands forgiven, since its tombstones take as much room.

**Cost.** On a nearly full disk, an identity that has deleted paths worth a quarter of the free space must wait, or go on a few files at a time. One deletion that is larger than that is refused part of the way through, and still charged. A node forgets the charges when it restarts.
