# A node whose disk stays stalled is "up" for ever

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTheReplicasOnAStalledDiskAreRebuilt` in `internal/node`
- **Format or protocol:** A node's status has a new field, `stalled`.

**How it showed.** With one node's file system frozen, its shards stayed on two replicas, beside a spare node. Status called it up, and gave no advice.

**Cause.** A stall silenced only Raft. The node went on answering the steward.

**Fix.** The node says that it has stalled, counts as down, and is named in the advice.

**Cost.** None measured. A sync of over two seconds makes a node count as down until it ends.
