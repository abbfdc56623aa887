# With zones of three, two and two nodes, a machine that is put back loses a commit

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestEveryNodeOfSixOrMoreHasRegistrars` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** A node of a small zone was stopped, and its machine saved with its memory. It ran again, committed with one peer, and was put back. It served the old tree with the other, though the guide says that two nodes in each zone are enough.

**Cause.** The large zone would have had three of its six [registrars](a-machine-put-back-with-its-memory-vouches-for-itself.md), so it had none, and its memory was believed.

**Fix.** It then takes two from each zone. The disk alone still decides who they are, so two runs from one snapshot still meet at one of them.

**Cost.** Such a node's restart now waits for three of its five registrars, as in a cluster of six.
