# An older mews serves a stateless replica

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the fix that brought stateless replicas
- **Test:** `TestAStoreWithAStatelessReplicaNamesAnotherFormat` in `internal/replication`, and `TestAStoreThatHasHadAStatelessReplicaOpens` in `internal/node`
- **Format or protocol:** a store that has had a stateless replica has the format `4+stateless`; any other keeps `4`

**How it showed.** A node with a [stateless replica](a-split-beside-two-damaged-nodes-stops-the-new-shard.md) was started once with the version before. From then on it served stale files, with either version, and refilled another node from them.

**Cause.** The older version ignores the flag, loads the state that was dropped, and erases the flag with its next entry. The store's format had not changed.

**Fix.** The batch that stores the flag also changes the format, so an older version does not start.

**Cost.** That node cannot go back to an older version until its store has been set aside and refilled, as a damaged one is. The format stays even if a snapshot gives the replica its state back.
