# Nodes that know only old addresses never recover

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestMostOfAClusterMovesToNewAddresses` and `TestANodeReturnsAfterAllItsPeersWereReplaced` in `internal/node`
- **Format or protocol:** nodes name themselves when they ask after each other, in peer protocol 6

**How it showed.** With two of three directories moved to new addresses, nothing was ever served. A node that came back after both its peers had been replaced stayed "catching up" for good.

**Cause.** An address changed only by a commit, which needed the nodes that had moved. And a node used its `--join` only if the system shard did not answer, which its own stale replica always did.

**Fix.** A member's own word for its address is used for dialling until the map has it. Once a second, a node asks at the addresses that its map lacks if it is not ready, has no leader or no answer from the system shard,
is alone with a shard, or has been called by a stranger.

**Cost.** One call a second to each unknown address in `--join`, while that lasts. The moved cluster of the test serves again within two seconds.
