# Where intents and content live

**The problem.** A written file passes through the log, an intent and a version, on three replicas. And every
read must find out whether an intent is in its way, though almost none is.

**Options**, argued on paper; only the last was built.

1. *An intent is a version with no timestamp yet, holding the content.* One seek finds both. But resolving
   writes the content a third time, and leaves a tombstone in front of the newest version of every file, which
   each later read and listing steps over until a compaction.
2. *A second keyspace of intents.* Listings are clean, but each read makes a second seek, through a range that
   is nearly all tombstones.
3. *Intents in memory, one stored record for each prepare, and content stored under the attempt's ID.* Chosen.
   A reader of a shard with no intents checks one slice's length. Content is written to the store once, at
   prepare; resolving adds a version of about 80 bytes that points to it.

**Readers never read through an intent.** The first sketch treated a committed, unresolved intent as a version,
which put that case into get, scan and both ways of validating. Instead a reader who learns of a commit resolves
it, and waits for that to apply. It costs one more Raft round when a coordinator has died, and package `mvcc`
need not know that intents exist.

**What I got wrong.** Readers take no lock: they open the store, and then check an immutable view. I wrote down
"the view is published after the store is written" as the rule, and it is the rule only for things that are
*added*. A split *removes* half of the change index, so a validation could be admitted by the old view and find
the index empty. Review caught it, and a loop reproduced it in 259 of 3,000 splits. The rule is now that a view
shows nothing before the store has it, and gives everything up before the store does.
