# A node that missed `mews node lost` goes on waiting for the lost node

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the simulation, seeds 41009, 50311 and 50589
- **Test:** `TestANodeThatMissedADeclarationHearsOfItFromAnother` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** One node of three was destroyed and declared lost. A second lost power during that command, which succeeded. When it came back, its replicas waited for the lost node, and a minute later nothing was served.

**Cause.** Only the first node had the mark. The system shard could not record it without the second, but the first's replica still answered that node's requests for the map.
So the second saw no reason to ask another member, which it then does about once a minute, and at random.

**Fix.** While any of its replicas waits for a peer, a node compares its list of members with a random member's every second.

**Cost.** One small call a second from such a node.
