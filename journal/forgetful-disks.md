# Disks that forget

**The problem.** Raft assumes that a voter remembers. A wiped disk, an old copy and a corrupt one all break that,
and the second looks like any restart.

**A replica's ID dies with its state.** The first idea was to give a wiped node a new ID. But an old disk is
also missing some replicas: those made since the copy. So the unit is the replica, whose ID is random and never
reused. A node that is asked about a replica that it lacks says so, and the leader replaces it through a learner.
A wiped node is then nothing special, and gets its own ID back without a quorum.

**Hearing from all voters, not from enough to cover each quorum.** With three replicas these are the same. With
five, three answers would cover every quorum that has formed, but not one still forming: the unheard peer may be
a candidate that holds this replica's forgotten vote. Hearing from all costs more waiting, and is simple,
except [while the voters change](a-move-cut-short.md). It covers a minority of old disks, counted in the shard as it was when they were copied.

**What the design did not foresee.**

- *The leader remembers too.* It believes that the follower has entries that are gone, sends a commit index past
  the end of its log, and Raft panics. There is no way to lower that belief, so such a leader starts a new term.
- *A split replayed from an old disk* makes a child that has lived before. It starts out doubted.
- *A split skipped by a snapshot* never makes the child at all. I first let the leader replace the missing voter,
  which needs both the others. Review showed a shard stalled with two nodes of three up. A replica that skips a
  split now leaves a bequest, from which the child's voter is made, empty, under its rightful ID.
- *A swap is done when all have applied it.* `mews status` called a shard whole while it was still counting on the
  wiped voter, so a test wiped the next node, and the shard was stuck.

**A sole voter has nobody to ask.** It used to conclude at once. Review restored a founder's directory from before the cluster
grew: with its peers paused it served the old tree and took writes, and with them up it crashed. Its node then asked every member, and with none to ask
waited 5 s for a caller, which was still wrong: see [the founder](founder.md) for what it does now.
Knowing better was not enough, either: such a replica's own vote is a majority, and
never passed the check on what may be sent. The first fix for that still let it win, in the tick in which it began to doubt again.
A further review found that a lost member counted as company, and that a member at a new address was awaited for ever.

**Corruption: the whole store, not one replica.** Pebble reports the bounds of a bad table, so only the replicas
within them could be dropped. But a fresh table spans most shards, and a bad manifest or log has no bounds. One
path handles all: the store is renamed, never deleted, and the node returns as if wiped. It costs a node's worth of
copying for one bad bit.

Pebble reads its manifest only as far as the first bad record, and then replays the newest log on top of whatever
tables it has got to. So the node checks the manifest itself, and each sync deletes the previous sync's tally: a
store with two has a hole. One gap remains: damage that makes the last records look torn, when all that they
recorded was an installed snapshot.
