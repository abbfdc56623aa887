# A damaged node gives up the only sound copy of another shard

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestDamageThatNobodyHasMetCostsNoGoodCopy` in `internal/node`
- **Format or protocol:** two new fields in `Describe`; a node of an older version does not scrub, and counts as sound, as before

**How it showed.** One node met damage in one shard. The other two each had a flipped bit in a second shard, which nobody had read. The first set its store aside, with the only sound copy of the second shard, and could never be refilled.

**Cause.** A replica counted as sound until a read had met its damage.

**Fix.** Once nothing else stands in the way, a damaged node asks the others to read every replica that they share with it, from end to end. It goes only when each shard has one that has been read without error.
Those that find damage so are replaced first, in turn. A scrub reads through the store's cache, as the snapshot after it does, so a block that went bad on the disk while it was cached can still pass.

**Cost.** Each peer reads what it shares with the damaged node once more, within the 32 MiB a second that it has for snapshots. The damaged node serves meanwhile. For times, see `journal/recovery-times.md`.
