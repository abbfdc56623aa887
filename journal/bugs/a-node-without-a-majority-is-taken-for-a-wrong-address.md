# A node without a majority is taken for a wrong address

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestANodeWithoutAMajorityIsNotTakenForAWrongAddress` in `internal/service/guard`
- **Format or protocol:** unchanged

**How it showed.** With two nodes of three down, a command said "no mews node answered", and to check the address. So did one on an open cluster with one node of two down.

**Cause.** The node that is left waits for a majority for as long as the client waits for it, so the client never has an answer.

**Fix.** A client that has a working connection says that a node is running, and that too many others may be down.

**Cost.** None.
