# Log, watch and diffs, with no log of commits

**The problem.** People want to see who changed what, and programs want each commit in order. But there is no list of commits
anywhere: one commit lands on several shards, and each knows only its part.

**Chosen: read what the shards already keep.** Each has a change index, ordered by timestamp, which validation and collection use too.
A gateway asks every shard under the path, joins the parts that have the same timestamp, and takes the message and the author from
the transaction's outcome record. A commit counts as whole only as far as *all* those shards have answered. No other design was built or measured.

- **A watch trusts no notice.** One only says when to look, so losing it delays a commit and never hides it.
- **A watch stops below an intent, and asks again.** It asks so often that settling intents would slow commits down. `log` does settle them.
- **`log` reads the index backwards**, so a page costs the same however long the history is.
- **Asking about a commit only reads its record.** `Outcome` would abort a transaction that is still open.
- **No diff is stored.** The client reads each path at the commit's timestamp and at one less. A revert is an ordinary transaction
  on top of that, and never merges.

**What it costs.** History lasts only for the retention time; for longer there is [the export to git](git-export.md). A watch of the root
asks every shard of the tree, so it rests for a millisecond a shard between rounds.
