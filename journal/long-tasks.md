# A long task renews its snapshot, and expired work is compared by content

**The problem.** A task died at the retention time, even with `--follow` and nothing in conflict. It advanced only before
reading something that had changed, so an idle one never did, and an expired one could not be retried.

## Lasting

**Options.** *Pin the snapshot on the servers* would give them state for open transactions, and let one stuck client stop
collection. *Advance by a timer in the client* needs neither. Chosen: four times in each retention time, which `Begin` now tells.
The local clock says only when to try, and is compared with nothing but itself. The timer holds the transaction weakly,
because one that only reads has never needed ending.

The snapshot was not the only thing that expired.

| What | What became of it |
|---|---|
| Uploads that are staged, or still being streamed | kept again at each renewal |
| Open conflicts, which forbade any advance | a renewal passes them, if nothing that they concern has changed again |
| The reads by which open conflicts aborted a commit: of each path, just before its change | replaced by one observation that says so outright. An old one expired. Worse, one for a compared listing would have *passed* on a shard that had not collected yet, since the directory's own entry is unchanged |
| A commit that waits for a reservation, and is frozen meanwhile | the wait is broken off for each renewal |
| The ID, after 30 days | refused before it is sent. Once sent, `forgotten` would have left it in doubt for ever |
| The proof of a task's age | nothing: it never expires |
| Reservations | nothing: they end after 20 minutes on purpose |

## Comparing

**Options.**

1. *Record the hash of everything, the bases of changes too.* A write looks up only a kind, and removing a directory would need a walk.
2. *Record nothing, and go by versions.* A file that was last written at or before the snapshot is unchanged. But nothing tells of a removal.
3. *Both.* Chosen. A kept transaction notes a hash with each read, and a digest with each listing and search. Changes go by the kind that they
   cover, and by versions. For a directory that is removed or renamed, a listing can ask for only what was written after the snapshot.
   That missed a removal under it. The result was still serializable, but the table of conflicts says that it aborts, and a paused follower
   landed it without a word. So a kept transaction now walks the names of such a directory when it takes it, and keeps a digest.

A digest says that a result differs and not where, so the agent is given the whole result. Every name would have cost as much as the results
themselves, in each journal, for a path that is seldom taken.

A retry must forget what it had noted for whatever is in conflict. The agent is given the new content, so if the old one came back during
a pause, a comparison would miss that. Looking again at once would double the cost of each conflicted search, so the next tick of the timer does it.
Until then such a read counts as "may have changed".

The cluster also lets go of uploads, so a pause lost every staged file over 64 KiB. Hence the spare copies beside the journal.
They first had a limit of 256 MiB, which counted versions since overwritten, so a task that rebuilt one file often enough lost its last one.
Now only the disk limits them.

**Measured**, with three nodes in one process, on a busy machine. A plain transaction that follows, reads 20 files, lists and checks made
1,906 to 1,907 allocations before, and 1,902 to 1,910 after, of 1% more bytes. Its time differed by less than the noise. With 100,000 files read,
the journal is 14 MB, a check takes 0.45 s, and a retry by comparing 3.2 s.

**What we got wrong.** The first comparison took a file in a directory that the transaction had made to rest on nothing in the snapshot.
`TestComparingAgainstAReplay` found, after 956 cases, another commit making the same directory and the same file: only the directory was named.
Later runs found that a search under a swap that did not apply was summed up in one way when made, and in another when compared.

**Under faults.** At first the history checker had no event for a snapshot that moves between calls, so the followers of the simulation and of `mews chaos` turn
renewal off (`client.Expiring`). They still do, and other agents, with dice of their own, have it on. These look at the snapshot before and after each call, and record
a move as an event, which may pass open conflicts. A trial had to excuse that event from freshness. Now each look first waits for any renewal that is under way,
so the next one cannot have begun earlier, and the event has true times. Whether a move during a call came before it or after is still not known.
So these agents make no call that lessens what they rely on, for which the order would matter.

## Blaming a crawl

`hot` shared a crawl's aborts among the files that happened to change, and advised on each. Only the client knows which command read what, and only
the hub keeps the figures. So a request marks the reads that only a command of 500 paths or more has made. It names the program and no more, since a command line can hold
a secret or a hidden path. The threshold is a guess: above the tests of one package, and below a search of a tree.
