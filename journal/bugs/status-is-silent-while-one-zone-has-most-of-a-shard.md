# `mews status` is silent while one zone has most of a shard

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the fixes to membership
- **Test:** `TestStatusSaysWhileOneZoneHasMostOfAShard` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A zone's nodes were declared lost, and new ones added. Status had nothing more to say, yet the loss of another zone then stopped half of the shards.

**Cause.** While there were two zones, each shard had got two replicas in one. The warning went by the number of zones, so it ended before the shards had been spread again.

**Fix.** `mews status` counts such shards, and says to keep every zone up. `--wait` still promises only that one node may stop.

**Cost.** None.
