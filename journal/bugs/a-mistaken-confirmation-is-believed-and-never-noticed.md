# A mistaken `mews node confirm` is believed, and never noticed

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestADiskIsNotConfirmedWhileItsSeedsAreSilent` and `TestAWronglyConfirmedFounderStopsWhenItMeetsItsCluster` in `internal/node`, where `TestAWronglyConfirmedFounderThatHasGainedAVoter` is expected to fail
- **Format or protocol:** `ConfirmDisk` gains `force`; a replica's record gains a flag
- **Known issue:** If a founder's old copy is confirmed by mistake, and a new node joins it before it meets its cluster, it does not stop when they meet: it can serve the old tree, and the commits that it took can vanish. Name the other nodes in its `--join` before `mews node confirm`, and do not force it.

**How it showed.** A founder's old copy was confirmed while the nodes in its `--join` were down. When they came back, the same file read differently through the founder and the others, and both sides took commits.

**Cause.** Confirming took silence for agreement. Afterwards, a sole voter never looked at what others said of its shard.

**Fix.** Confirming is refused while an address in `--join` is silent, unless forced. Only a sole voter's own log can add a second voter, so any other that calls it, or that a descriptor names, proves a second history.
The node then stops, and leaves a file that keeps it from starting again. It must not simply catch up: both histories may have used the same Raft terms. It remembers having served alone, so a reboot in between changes nothing.
Commits that it took on an operator's wrong word are not in the cluster; its log says how to export them. The check misses a wrong history that has itself gained voters by then, and no fix for that has been tried. When such a founder met its cluster in a trial,
it went on serving, its own commit vanished, and the node that had joined it stopped as if it were a copy of another.

**Cost.** A lone node whose `--join` names machines that are yet to come needs `--force` after a reboot. A copy that was taken after a correct confirmation and before the cluster grew looks the same, and must be emptied.
