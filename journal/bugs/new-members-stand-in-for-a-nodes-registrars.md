# New members stand in for a node's registrars, and a machine that is put back loses a commit

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of replication
- **Test:** `TestNewMembersDoNotStandInForTheRegistrarsThatTheDiskNames` in `internal/replication`
- **Format or protocol:** a store has one more small record while its node waits for its registrars, which an older version ignores

**How it showed.** B was stopped and snapshotted, and six nodes grew to nine. B started while three of the old ones were cut off, and waited. It was restarted, or another node was declared lost, and then it went on and committed. Put back, it met only those three, and the commit was gone.

**Cause.** Two runs from [one snapshot](a-machine-put-back-with-its-memory-vouches-for-itself.md) meet only if both ask the same registrars. While it waited, B learnt of the new members, and chose again from those: at its next start, or [when one was lost](a-restart-waits-for-a-zone-once-a-registrar-is-lost.md).

**Fix.** The registrars are saved at a start, and stay until they have answered. After a loss the node asks new ones as well, and not instead: those of the old that are silent and not lost must be no majority of them. No one zone is, so a restart still does not wait for a zone.
Two runs that have both been told of losses, and chosen from different members, may still miss each other. That rests on the operator's word, as any loss does.

**Cost.** Two more small synced writes for each restart of a node that has registrars. A restart no longer ends a wait for them.
