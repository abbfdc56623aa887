# A node with a stalled disk cannot be removed

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestANodeWhoseDiskHasStalledIsRemoved` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** The node's shards moved away, and `mews node remove` went on waiting for it to give up its replicas.

**Cause.** To delete a replica takes a synced write.

**Fix.** What a stalled node, or one that stands aside, says that it still holds no longer counts. It is treated like one that is down.

**Cost.** None.
