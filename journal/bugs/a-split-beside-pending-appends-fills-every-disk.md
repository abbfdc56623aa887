# A split beside pending appends fills every disk

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestASplitCountsTheIntentsThatItWritesAgain` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** A narrow token kept 450 MB of appends pending in slow commits, and read from their shard until it was split for its load. All three disks filled, the token could not be revoked, and restarts did not help.

**Cause.** A split writes the intents again, with their patches. [Its measure](a-split-of-a-long-history-fills-every-disk.md) counted only the change index.

**Fix.** It counts the intents too.

**Cost.** A split waits for such commits to end. What is prepared between the measure and the split is still not counted, and a split that is already in a log is applied as before.
