# An export does not notice a loss in only some shards

- **Class:** wrong answer
- **Status:** open
- **Found by:** the developer who was fixing exports after a node is put back
- **Test:** `TestAnExportNoticesALossInOnlySomeShards` in `internal/access/transfer`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If some shards lose commits because an old disk was confirmed, or a node was declared lost, by mistake, `mews export --git` may keep those commits' files on its branch without a word. Export to a new branch afterwards.

**How it showed.** A node was put back to an old copy, and given the outcome of the last export's marker again, as if that shard had lost nothing. The next export exited with 0, and kept a file that the cluster no longer had. It has not been tried on a real cluster of several nodes.

**Cause.** An export replays the commits since its last, and asks only one outcome shard whether the past still stands. To confirm a replica's old disk leaves no record that a client can read.

**Fix.** None yet. A snapshot after the commits of every export was tried, and mends the branch. It was not kept: an export promises to read only what has changed, and one that follows would read the whole tree each second.
Not tried: a shard that resumes on an operator's word could expire all earlier snapshots before it serves. An export would then take a snapshot by itself, and watchers and open transactions would be told too.

**Cost.** None.
