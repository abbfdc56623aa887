# A mistaken `mews node confirm` is believed, and never noticed

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestADiskIsNotConfirmedWhileItsSeedsAreSilent`, `TestAWronglyConfirmedFounderStopsWhenItMeetsItsCluster` and `TestAWronglyConfirmedFounderThatHasGainedVotersStopsWithThem` in `internal/node`
- **Format or protocol:** `ConfirmDisk` gains `force`; a replica's record gains a flag; a node's identity and `Describe` gain the latest confirmation, so upgrade every member before confirming a founder

**How it showed.** A founder's old copy was confirmed while the nodes in its `--join` were down. When they came back, the same file read differently through the founder and the others, and both sides took commits.
If a new node had joined it meanwhile, the two histories mixed: the founder's own commit vanished, and the new node stopped as if it were a copy of another.

**Cause.** Confirming took silence for agreement. Afterwards, a sole voter never looked at what others said of its shard, and nothing told the two histories apart: both use the same Raft terms and node IDs.

**Fix.** Confirming is refused while an address in `--join` is silent, unless forced. Only a sole voter's own log can add a second voter, so any other that calls it, or that a descriptor names, proves a second history.
The node then stops, and leaves a file that keeps it from starting again.

That check ends when the mistaken history gains a voter. So a confirmation is now a record: its time, and the keys whose shards had never had a second voter. A node goes by the latest that it has accepted, and hands it to those that join.
Nodes that go by different ones exchange no Raft message, request or map. A node accepts a later one, unless it knows that one of those shards had grown. Then it says so, and the nodes that go by that one tell each other, and stop.
If both histories were confirmed, the later confirmation is the one that is refuted. A wrong clock can make the other side stop instead, but never lets them mix, and nothing is deleted.

Until the two meet, the mistaken one serves on the operator's word. Its commits are not in the cluster; its log says how to export them.

**Cost.** A lone node whose `--join` names machines that are yet to come needs `--force` after a reboot. A copy that was taken after a correct confirmation and before the cluster grew looks the same, and must be emptied.
A confirmation costs each member one synced write, and its connections are made again. Not measured.
