# Two versions that cannot mix accept each other

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAWireIsOnlyForMembersOfThisVersion` in `internal/replication`
- **Format or protocol:** the peer protocol is version 7, so stop every node before starting the new version; stores are read as they are

**How it showed.** A lone founder was upgraded from f24c1f1, and two nodes of f24c1f1 joined it. They were admitted, and stayed "catching up" with no replica and no word of why.

**Cause.** Both claimed peer protocol 6, though its meaning had changed. A hello now adds the latest confirmation to the cluster's ID. Worse, the two apply the same log differently: they collect other outcome records, and refuse a revocation at other limits. An old node also ignores a request to scrub.

**Fix.** The version is 7, so each refuses the other. An old node is not admitted, and goes on waiting to join.

**Cost.** There is no rolling upgrade from f24c1f1.
