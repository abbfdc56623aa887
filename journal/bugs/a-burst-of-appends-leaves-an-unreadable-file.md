# A burst of large appends leaves a file that nobody can read

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestABurstOfLargeAppendsIsFoldedAsItComes` in `client`
- **Format or protocol:** unchanged

**How it showed.** 48 clients appended 4 MB each to one file, 120 times in all, and were all acknowledged. Reading it then failed, because the reply was over 256 MiB, and nothing would ever mend that.

**Cause.** A fold took the whole chain of patches or nothing, and had 5 s. It began only beside a later prepare, and nothing held appends back meanwhile.

**Fix.** `replica/fold.go`. The leader folds in steps of 8 MiB, oldest first, until little is left or on its way. A swap weighs in proportion to its file. While 32 MiB are unfolded or on their way,
a new prepare waits. It waits by settling the intents ahead of it, as for any other clash: a plain wait could close a circle between commits that append to files on two shards.
A read that meets a longer chain, from an earlier version or leader, starts the folding too. One that is wholly older than the retention time is folded after the next large append, or one in sixteen small ones.

**Cost.** Large appends to one file go only as fast as chunks can be stored, and stop if they cannot be. `mews status` then says so (`TestStatusSaysWhenFoldsKeepFailing` in `internal/node`). Not measured.
