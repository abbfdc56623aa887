# Bugs that the fault tests found

- **An abort that named no path.** If the caller's context ended during a commit, the SDK learned of the conflict
  from the outcome record, fetched the paths on the dead context, and dropped the error. Found by the checker
  (`omitted-conflict`) as the crash tests, and then `mews chaos --nodes 9 --seed 2`, stopped their load. Fixed: the
  paths are fetched on a context that lingers, and without them `Commit` fails rather than give an empty list.
- **A minute to report a flipped bit.** Before Pebble reports a bad checksum it searches for the bit, with 327,680
  checksums of the whole block, and a 1 MiB chunk is one block. The node hung for 50 to 140 seconds on a busy
  machine, and a rebooted peer waited for it. No wrong answer. Found by the `corruption` fault of `mews chaos`,
  as a stall of 102 seconds. Mostly fixed: chunks are stored in pieces of 32 KiB. A log entry that carries a
  chunk is still one block, in the rare case that it is flushed before it is truncated. [That was mended later](bugs/a-damaged-large-block-stalls-its-node-for-minutes.md).
- **A full disk looked like a bug.** If it filled as Pebble changed logs, the node died of "unlock of unlocked
  mutex", and never mentioned space. Found by the `full-disk` fault in `TestShortRun`, as a death that nothing
  explained. Fixed: the store stops at its first ENOSPC, and says to make room.
- **A power cut could take a node's whole directory.** The node made its data directory, and never synced that name
  into the parent; Pebble syncs only the directories that it makes itself. On a file system that keeps no more than
  it must, a young cluster came back from a power loss with every node blank. Found by three of the simulation's
  first 24 seeds, as a stall. Fixed: the node syncs each directory that it makes.
- **The only replica that could lead never learned the term.** Two rebooted replicas had heard of the third's log,
  and would vote for no other. They were a term ahead of it, and dropped its pre-votes as too old instead of
  refusing them, so it stayed behind for ever. Found by simulation seed 3932, in 1 of 200 runs, as a stall.
  Fixed: only real votes are held to the reported term.
- **A repair could wait ten minutes on a dead node.** An order to grow the system shard named a voter whose disk had
  been wiped, and whose machine then died. The leader kept trying to rebuild it there, and the steward kept waiting for
  the order. Found by simulation seed 3, as a stall. Fixed: such an order is given up, unless a copy is under way.
- **An abort named some of its conflicts, as if they were all,** when the snapshot expired in mid-commit. Found by
  simulation seed 15, as `omitted-conflict`. Fixed: it then names none.
- **A system shard that could not grow to five was not repaired either.** With five members and one dead, the only
  plan was for four replicas, which is refused. Found by simulation seeds 3 and 25, as a stall. Fixed: it stays at three.
- **A node with an old disk never heard of a newer member.** It fetched the map from its own replica of the system
  shard, which was out of date and could not reach that member. Found by simulation seed 74, as a drain that was refused
  for ever. Seed 160 found the same in a rebooted node, which went on waiting for a peer that had been declared lost.
  Fixed: a replica that awaits its peers gives out no map, and a node that meets a stranger asks another member.
- **A shard waited for a dead node, and status did not say so.** A rebooted replica had heard of a peer's log, and that
  peer was destroyed before it had caught up. Only declaring it lost could help, but no advice named it. Found by
  simulation seed 725, as a stall. Fixed: such a replica counts as awaiting the silent voters.
- **Five replicas became four.** With two disks wiped, the learner on one node took the place of the other node's
  missing voter. The move was then interrupted, and the next knew only of four nodes. Found by simulation seed 3213,
  as a shard that stayed under-replicated. Fixed: a learner replaces the voter on its own node first.
- **`mews status` called a shard whole in the middle of a swap.** A test that trusted it wiped the next node while
  the shard still counted on the first. Fixed: a change is done when every voter has applied it.
- **Found by review, not by a test:** a validation that raced a split missed conflicts; a replica that skipped a split
  left the child one voter short; and nested removals of "empty" directories deleted files. Each now has a test.
- **An old disk vouched for itself.** Both the peers that it knew of had since left the cluster, and a lost peer counts
  as heard, so it heard nobody and took part again. The shard was alive on two other nodes. Found by
  `mews chaos --nodes 9 --seed 4`, when Raft stopped the node for a commit index past the end of its log; it could as
  well have voted. Fixed: some voter that still has its replica must answer, and the map's descriptor is heeded too.
- **A newcomer took an heir's place.** A node had skipped a split, and the child's leader offered it a new replica just
  before it would have inherited the old one. Another voter died before the newcomer was added, and the shard stayed
  down with two nodes of three up. Found by simulation seed 3308, as a stall. Fixed: the heir comes first, and a
  newcomer that is given up leaves no tombstone to bar it.
- **`mews node lost` named the wrong node.** A removed node had just rejoined under its old name. The node that was
  asked had not heard, declared the old member lost again, and reported success. Found by simulation seed 2882, as a
  stall. Fetching the map first made it rarer; now the system shard's own answer says if the name has passed on.
- **A large commit started over at every split.** Its own writes made the shard split, and each time it prepared all
  its parts again. Found by a 32 MiB commit in the SDK's tests, which ran out of time under the race detector.
  Fixed: it carries on with the writes that have no intent yet.
- **Not the system: a storm that was not over.** Seed 3061 demanded a commit at the first try while a slow link's long
  tail still blocked one connection, and it expired. My first fix cut the tail short; an independent check showed that
  this lost all the very late deliveries. The simulation now keeps them, and waits them out before that demand.
- **Two repairs waited for each other.** A node had missed a split, so its stuck replica of the parent refused the children.
  Their repairs held both of the new node's places for copies, and the parent's never started. Found by simulation seed
  475, in 19 of 343 runs. Fixed: a repair that has copied nothing for 3 s runs on, but holds no place.
- **Dozing links raised false alarms.** Silence from before a link dozed off, or woke, was counted after it. The test
  rig's nodes tick in step, which hid it; with 30 staggered nodes one alarm became 4 to 8. Found by review. Fixed: a link pulses at both moments.
- **A notice named a swap that had been written over.** Simulation seed 4342. Either the check was in flight while the swap was
  replaced, or the notice had come earlier and the workload looked late; the record cannot tell. The SDK now checks again if
  anything was taken back meanwhile. The checker holds a notice to the swaps staged at some time since the blamed commit was sent.
- **Probably not the system: in-process clusters lost their quorum under the race detector**, for tens of seconds and all at once. The detector
  maps memory afresh for each large allocation, which stalls every thread. `test.sh` now turns that off, and runs fewer tests at once.
- **Reads kept a lagging follower from ever catching up.** Until it knows where a follower's log ends, Raft sends the
  backlog again for each heartbeat answered, and every read is a heartbeat. The leader read those copies from its store on
  the goroutine that receives the link, so the one answer that would have ended them waited behind ever more heartbeats, for
  over a minute, and with it every other shard's messages. Found by `TestShortRun` on a slow machine, as "no full replication";
  with two or three copies on four cores it failed 9 runs of 128. We first suspected the old disk, which had only supplied the lag.
  Fixed: a repeated question carries no entries, and a backlog is read in one pass. After that, none of 269 runs failed.
- **Not the system: a real time limit on virtual time.** Four seeds ran past three minutes on a busy machine. The two that we
  profiled end after 74 and 89 CPU seconds under the race detector, and the first after 12 without it. A watchdog on the
  virtual clock has replaced the limit. The longest of 2,000 seeds took 152 virtual seconds, and it allows 300.
- **A removed replica left too soon.** It lingered for three seconds, in case the others needed its vote. In seed 21857, one of 3,000, the leader
  lost its disk as a move ended, and the shard stayed down for good. As we read the log, the two survivors had not heard that the move was
  committed, so they still needed a majority of the old voters, one of which had by then removed itself. Fixed: it stays until the shard
  has committed something without it. That seed had failed 5 runs of 400. Our first fix failed 2, in a new way: it sent its question to
  a directory, which may lie in two shards, and so some replicas never left. The second failed 1 of 600: a move straight back to the
  same node destroyed the replica too, so a leader now commits an empty entry before that.
- **What a mapping wrote could be lost.** The kernel sends a shared mapping's pages in the background, and `mews run` could commit before they
  came. A test had covered this from the start, and passed until the machine was busy. Fixed: a flush first syncs each file that is open to
  read and write. A review found that the first version, which synced from the mount's own process, could hang for ever if killed; a child does it now.
- **An append under a swap in a missing file could never be committed.** The refusal was clean. Found by the SDK's random test of retries.
- **Mostly not the system: the bench named a false conflict, or could not land a task**, in 4 runs of 486 of its test of random steps. The
  conflicts were real. The ledger had forgotten the missing parents that a retry carries, and the removals that go along with a renamed directory.
  The task that could not land was the SDK's fault: a peek that found a directory did not count as peeking again. Other seeds showed "wrong answers",
  which we first took for stale reads. The bench's agent had kept an answer that hung on an edit which it then took back.
- **A swap was taken to mean that its path is a file.** It may rest on a peek, so the snapshot may have a directory there, or nothing above it. A commit that had
  also changed something above or below was then refused as invalid, and not aborted for its conflict. A listing of that directory left out the
  transaction's own changes. Found with those other seeds, as was an append that could never be committed, in a directory renamed away and back.
- **A notice could be false.** After a retry, a second conflict over a path in dispute counted as doom, though dropping that path let the transaction land.
  Found by the independent check. Fixed, and again after a review found the same for changes made since the retry.
- **A store forgot its size at each restart**, and `mews status` once showed 16 EiB. Pebble counts files of contents from zero. Fixed.
- **A move that was cut short could leave a shard without a leader for good.** Seed 33602, one of 5,000. [Tracing it](a-move-cut-short.md) turned up a worse one:
  **a shard that had just grown from two voters to three could lose a write** if one disk then went back to an old copy. Both are fixed.
- **After a retry, a look that showed nothing could pass for reading again.** A `mkdir` that failed, or a `chmod`, cleared the conflict over a listed directory
  that had become a file, and `Prune` cleared one over a file that had been read and then written blindly. The commit then landed. The random test of retries had
  watched only conflicts over reads; once it watched listings too, it failed in 85 tries. Fixed. Longer runs of it, some on fewer paths, found three ways to get stuck:
  a file put over a renamed directory whose source had gone, a directory made in place of an append in conflict, and a listing that an append kept from being made again. Fixed.
- **So could the looks that other doors take on the caller's behalf.** A review of that fix found them in `mews rm -r`, `mews revert`, an MCP write or a `chmod` that
  reached the conflict through a rename, and the kernel's lookup before `echo > f` in a mount. Fixed, but for a lookup that finds a directory, a link or nothing.
  That fix let a rename onto such a file through, which a later read undid behind the kernel's back, so that an append committed wrong bytes. The next review caught it.
- **A new replica waited for the one that it was to replace.** In seed 36685 a wiped node rebooted while its old replica was still a voter. The new one asked
  every voter, and so its own node, which has no link to itself. The shard served, but stayed at two replicas for good. That seed had failed 36 runs of 500.
- **A swap could miss its notice**, if the other commit landed in the 100 ms before the client had spoken of it. The node remembered recent landings by
  topic alone, and left swaps out so as not to raise false alarms. Now it keeps the landings. `TestEachKindOfConflictIsNoticed` had hung in 10 of 48 runs on a starved machine, and then in none of 120.
