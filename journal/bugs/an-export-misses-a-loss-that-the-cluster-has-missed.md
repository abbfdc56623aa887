# An export misses a loss that the cluster has missed

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the fix for [a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md)
- **Test:** `TestAnExportReplacesNoChangeThatTheClusterHasLostUnnoticed` and `TestNoRunOfOrdinaryCommitsIsTakenForALoss` in `internal/access/transfer`, where `TestAnExportNoticesALossThatTheClusterHasNot` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If some shards go back to an older state and the cluster goes on with no `mews node confirm` or `mews node lost`, `mews export --git` notices only when a commit changes a file whose version was lost. After a `mews node lost` it looks at every file. Both hold only within the retention time (30 minutes by default) of the last export. The branch keeps the lost changes until a snapshot is taken, and then only its history does. After putting any machine back from a copy, export to another branch and compare the two.

**How it shows.** It takes [a shard that serves the past](a-shard-with-two-replicas-lost-serves-the-past.md) without stopping: most of its replicas lost or put back with their whole machines, while the shard that has the export's marker loses nothing.

**Cause.** An export learns of a loss from its marker, or from the cluster's count of recoveries. Neither changes.

**Fix.** For each file of the branch that a commit changes or removes, the export reads the version just before that commit, and stops if the branch has another. `--overwrite` goes on, and ends with a snapshot.
A version that cannot be read passes, so that a damaged file can still be replaced. The tests make the loss by giving the branch a commit that the cluster never had.

**Cost.** An export reads the old version of each changed file too, alongside the new one. For 500 small commits on one machine that was within the noise, at about 2 s. It also downloads all that a commit has removed: in one run each, 20,000 small files took 1.8 s against 0.18 s, and 400 MB took 1.4 s against 0.05 s.

**What is left.** A loss in a file that no commit touches, a lost removal, and any loss before a snapshot. While the branch's place is kept, a comparison of the whole tree in every export would show the loss. That was tried, and not kept: an export promises to read only what has changed, and one that follows would read the whole tree each second.
Once the place has expired, as in the test, no fix is possible from what the cluster keeps. A cluster that has lost the commit that made a file answers just as one in which an agent has removed the file since, and that export must go ahead.

After a `mews node lost`, a late export could stop for any difference. That was built, and [taken back](a-late-export-is-refused-after-a-node-has-left.md), since it stopped after every harmless loss of a node too.
