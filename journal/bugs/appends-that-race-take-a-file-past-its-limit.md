# Appends that race take a file past its limit

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestAppendsUnderWayCountTowardsAFilesLimit` and `TestAppendsThatLandInAnyOrderCountTowardsAFilesLimit` in `internal/state/shard`
- **Format or protocol:** the stored form is unchanged, but near the limit a replica refuses a prepare that an earlier version would apply, so all nodes are upgraded together

**How it showed.** Eight appends of 10 bytes were sent at once to a file that had room for one. All landed, and [no later backup could be restored](a-backup-with-a-file-over-the-limit-restores-nothing.md).

**Cause.** An append was checked against the size in the key's latest version. That left out the other intents on the key. It also left out, for good, whatever had landed since that version was prepared.

**Fix.** A patch that lands adds its growth to the size in the latest version, whether that is its own or a later one. A prepare adds the growth of other transactions' intents. Both follow from the log alone, so replicas and restarts agree. To add up the whole chain at each prepare would also do, but reads thousands of versions of a busy file.

**Cost.** Each patch that lands reads one version, and writes it again if it lands below that one. An append that would just fit is refused if others under way take the room, even if they then abort. A size that an earlier version counted too low stays so until the file is written or its latest version is folded.
