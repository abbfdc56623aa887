# Two stateless replicas keep the leadership from a slow sound one

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the fix that brought stateless replicas
- **Test:** `TestStatelessReplicasHandTheLeadershipToASlowSoundOne` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** Two replicas of a shard were [stateless](a-split-beside-two-damaged-nodes-stops-the-new-shard.md), and the third took a quarter of a second for each sync. The shard served nothing until that disk was fast again.

**Cause.** A leader that cannot apply resigns at its first tick, to the voter that has most of its log. The slow one did not yet have the new term's first entry, so the other stateless one always won.

**Fix.** Such a leader picks by lot among all the voters that answer. Raft catches the chosen one up before it hands over.

**Cost.** If the lot falls on a voter that is far behind, the leader gives up after a second and draws again. Nothing changes for a leader that can apply.
