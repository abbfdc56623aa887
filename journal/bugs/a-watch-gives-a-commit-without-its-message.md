# `watch` and `log` give a commit without its message

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the core promises
- **Test:** `TestAWatchNeverGivesACommitWithoutItsMessage` and `TestALongTransactionKeepsItsAuthorWhileTheLogShowsIt` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A watcher that was further behind than the retention got a commit of 5,000 files with an empty message, where it should have been told `expired`.
A transaction that had been open for nearly as long as outcomes are kept showed in the log with no message and no author.

**Cause.** A commit's changes are in the tree's shards, and its message is with its outcome. One that had been swept was taken for an empty one.
The first came with two other fixes: [long messages go with the log](empty-commits-fill-every-disk.md), and a node keeps the page of a large commit for a minute.
The second was because outcomes go by when a transaction began, and the log by when it committed.

**Fix.** If any message of a page is empty, the node takes the time again once it has them all. A commit that is by then too old to be kept ends a watch, or `mews show`, with `expired`,
and is left out of the log. The sweep leaves an outcome's record for as long as the log shows its commit.

**Cost.** One more timestamp for such a page, and the sweep reads each record that it deletes. Not measured.
