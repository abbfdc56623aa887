# `node remove` waits for a node that stands aside, and does not say so

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's commands
- **Test:** `TestAdviceNamesANodeThatStandsAsideInTheWayOfARemoval` in `internal/service/placement`
- **Format or protocol:** unchanged

**How it showed.** One node's disk was full, and it stood aside. The removal of another never returned, and the only advice was that the shards went on without the full one.

**Cause.** A node that stands aside holds a removal up like one that is down, but the advice on its disk took the place of the advice on that.

**Fix.** Both are given, and the second says what helps: to free space, or to remove the full node first.

**Cost.** None.
