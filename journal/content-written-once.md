# Compress once, and keep content out of compactions

**The problem.** A peer task writes 80 KB, and the cluster wrote 2 MB to disk for it. Content went uncompressed through the
network, the log and the store's own log, and then each replica compressed it again at every level of its tree.
Compaction was 8% of the profile under reads and 47% under an import.

**What changed.**
- The node that receives content packs it with Snappy, once. Nothing compresses it again, and Pebble's own compression is off.
- Pebble's value separation writes it to a file of its own when it leaves memory. Compactions move only its key.
- A prepare notes which version each write supersedes, so collection deletes without reading.

A task now writes 350 to 410 KiB on all three replicas together; PostgreSQL writes 480 to 820.

**Tuning**, as shares of the servers' profile, one run each:

| | Before | After | Kept |
|---|---|---|---|
| Tables written 512 KiB at a time, not a block at a time | 6.4% | 3.6% | yes |
| 2 ms between syncs, once writes are sharing them anyway | 7.5% | 4.3% | yes; a quiet node never waits |
| Recycled log files, with 64 MiB memtables | | no gain that showed above the noise | no; they take room however little is stored |

**What it costs.** A client that reads on a line unpacks the content itself: about 0.65 ms a peer task, which is a seventh of its CPU.
Small files compress worse alone than in a block with their neighbours.

**A trap.** Value separation is a preview in Pebble 2.1.7, and it does not report a damaged file of values as it does a damaged
table. The read failed, rightly, but the node kept the file for ever. The test that damages a store found this as soon as it damaged
those files too. The node now looks at the error itself.

**Not built.** Content is still written three times: to the Raft log, to the store's log when it is applied, and to its file. Making the
Raft log the store would save about 8% of the profile, by our estimate. It would also replace the one part whose crash behaviour
we did not have to prove.
