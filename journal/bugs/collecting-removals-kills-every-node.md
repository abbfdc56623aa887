# Collecting removed files kills every node, again after each restart

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestManyRemovalsOfAFileDropItsVersionsOnce` and `TestLongChainsAreCollectedInStepsThatChangeNoAnswer` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** A narrow token gave twelve files with 4 KB paths 2,000 empty appends each, and then removed and made them in turn. One retention time later, long after
the token was revoked, a single `Collect` took every replica past 2 GiB. The command was in the log, so it did the same at each start.

**Cause.** A command's budget counted changed keys, and not what it deleted. Each removal listed all the older versions of its file, and a command reads the store as it was
before it, so each removal listed the same chain again. Even without that, one commit that removed many files with long chains was collected in one batch.

**Fix.** A removal's walk stops short of the removal before it. A command ends once it has doomed 8 MiB of keys and patches, plus the size of the record of the change index that it is in.
It may end among the versions of one file, and stores the rest of the record for the next command. The version that hides the others stays until they have all gone, so no step
changes what a snapshot reads. Where a step ends depends only on what the shard stores. A log that already has such a command needs nothing done, since the bound is in applying it.

**Cost.** A very large commit takes more than one command to collect, and the rest of its record is written again with each. Not measured. During a rolling upgrade, a new replica under an old
leader may keep some garbage that the leader has dropped, until the shard next collects. No read sees it.

**Looked at beside it.** Outcomes and messages go 1,000 at a time, chunks a page of the census at a time, and the leader measures a split's batch first. The batch of `countGrowth` had no bound of its own,
which proved to be [a bug](appends-that-land-beneath-others-fill-every-disk.md).
