# Two drains at once empty a zone

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reading of the operator's commands
- **Test:** `TestTwoDrainsAtOnceDoNotEmptyAZone` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A zone had two nodes, and both were drained at the same moment, through different nodes. Both drains were accepted, though the second would have been refused a moment later.
Given enough nodes in the other two zones, one of those would then come to hold a majority of each shard. No shard could be emptied: a voter that nothing can replace stays, and its node is not removed.

**Cause.** A drain checked that the others could take the node's replicas, and then marked the node. Each check counted on the other node.

**Fix.** Once its mark is recorded, a drain fetches the map up to that mark and checks again. If the node can no longer be spared, it takes the mark back and is refused.

**Cost.** One more fetch of the map for each drain. Both of two such drains may be refused, and one must then be run again.
A drain that is cut off between its mark and its second check stands, as any interrupted drain does; `mews status` then says that the nodes are in too few zones, and `mews node undrain` mends it.
