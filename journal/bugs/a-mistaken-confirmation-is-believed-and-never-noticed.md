# A mistaken `mews node confirm` is believed, and never noticed

- **Class:** lost data
- **Status:** fixed
- **Test:** `TestADiskIsNotConfirmedWhileItsSeedsAreSilent` and `TestAWronglyConfirmedFounderStopsWhenItMeetsItsCluster` in `internal/node`
- **Format or protocol:** `ConfirmDisk` gains `force`; a replica's record gains a flag

**How it showed.** A founder's old copy was confirmed while the nodes in its `--join` were down. When they came back, the same file read differently through the founder and the others, and both sides took commits.

**Cause.** Confirming took silence for agreement. Afterwards, a sole voter never looked at what others said of its shard.

**Fix.** Confirming is refused while an address in `--join` is silent, unless forced. Only a sole voter's own log can add a second voter, so any other that calls it, or that a descriptor names, proves a second history.
The node then stops, and leaves a file that keeps it from starting again. It must not simply catch up: both histories may have used the same Raft terms. It remembers having served alone, so a reboot in between changes nothing.
Commits that it took on an operator's wrong word are not in the cluster; its log says how to export them. Nothing is noticed if the wrong history has itself gained voters by then.

**Cost.** A lone node whose `--join` names machines that are yet to come needs `--force` after a reboot. A copy that was taken after a correct confirmation and before the cluster grew looks the same, and must be emptied.
