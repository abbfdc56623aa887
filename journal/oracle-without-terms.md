# An oracle that knows no terms, and barely looks at the clock

**The problem.** A paused or re-elected oracle must not issue old timestamps, and a clock that jumps must not
expire every open snapshot. And a client's timestamp must not be believed.

**Leadership.** The usual way is to tie the oracle's state to its Raft term, and reset it on each change. That is
where others' bugs were. Here the oracle moves the ceiling with a compare-and-swap before it issues anything, and
for each batch confirms through a read index that the ceiling is still the one that it set. Whoever else has
issued anything has moved it. So two oracles can run at once and stay correct, which is how it is tested
(`TestAReplacedOracleIssuesNothingOld`); leadership only keeps them from taking turns.

**Time.** A plain counter cannot say when 30 minutes have passed. The wall clock can say anything. Cluster time
runs on the monotonic clock, at most 5% fast or slow to follow the wall clock. The price: after the whole cluster
has been down for an hour, modification times lag for twenty.
A new oracle first took the ceiling for the time, and so gained up to a second. Four elections then expired a snapshot early, once
in 1,200 simulated runs. Now it resumes a second below the ceiling, unless its wall clock says otherwise and is about right.

**A client's timestamp.** Signing snapshots would need a secret on every node. Instead each node remembers the
highest timestamp that it knows was issued, and asks the oracle before it believes a higher one. That costs at
most one batched round for each new snapshot and node. It also pays back: a replica that catches up becomes safe up
to that highest timestamp, not just the reader's, so one read index serves many snapshots.
