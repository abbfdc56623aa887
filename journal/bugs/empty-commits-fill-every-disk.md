# A token with no paths fills every disk with empty commits

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestLongMessagesCountAsContent`, `TestALongMessageIsKeptOnlyWhileTheLogShowsIt`, `TestOnAFullDiskAnIdentityEndsOnlySoManyTransactions`, `TestALongMessageThatAnEarlierVersionStoredIsDropped`, `TestFoldsAreChargedToWhoeverPatches` and `TestStatusSaysWhenSweepsKeepFailing` in `internal/node`
- **Format or protocol:** long messages have keys of their own, and nodes a new call; those that an earlier version stored in their records are dropped by a new command, but a disk with nothing at all free needs some room before its node can start and do that

**How it showed.** A token made for the metrics sent empty commits with messages of 64 KiB. The disks went to zero through the reserve and the ballast, and the nodes could not start again.

**Cause.** The message was kept in the outcome record for 30 days. No outcome record had a payer, and none was ever refused. Folds had no payer either.

**Fix.** A token that cannot write stores no message. A message of over 256 bytes counts as content, is stored beside its record, and is swept once the log no longer shows the commit. Records are charged in an account of their own, which leaves each identity a small share of a full disk for deletions. A commit asks for room before it lays an intent, because to refuse the deciding write could tell a client that nothing had changed when a copy of that write had landed. A fold is charged to the file's last patcher. Sweeps that keep failing show in `mews status`. The leader of each shard of outcomes goes through its records once, and takes out the long messages that an earlier version left in them. Short records [still stay](outcomes-keep-their-space-after-a-revocation.md).

**Cost.** Each commit and each question about an outcome makes one more call to the outcome shard's leader, which writes nothing; a commit does so while it plans. After each start, a leader reads its outcome records once, at 16 MiB in 10 s. Not measured.
