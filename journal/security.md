# Security that stores almost nothing

**The problem.** An open transaction costs the servers nothing, and any node serves any call. Access control must not
undo that: a token, the owner of a transaction and the right to a chunk each have to be checked on any node, with no
lookup. These were decided on paper; every figure in [performance](../docs/performance.md) that says TLS includes their cost.

**One secret.** Every node holds the key of the certificate authority, and proves all three with it.
The alternative was to keep the key in the system shard and give each node only a certificate. That shard's five replicas
move to any node, so it would hide the key from few, and a wiped node could not return while the shard awaited it.
The price: a node's disk is as good as an admin's token, and the key cannot be changed in place.

**Who is first.** If a blank node listened until somebody founded a cluster on it, whoever came first would own it.
So `mews init` makes the authority in the first node's directory, and the others fetch it with a token that pins it.
No node listens beyond loopback before it has it.

**A transaction's owner** is in its ID: eight bytes that were random are now a MAC of the birth and the identity.

**Chunks.** A hash can be guessed from a guessed file. Three calls would confirm or use the guess: fetching a chunk, asking
whether one is there, and naming one in a commit. Looking up which files name a chunk would take an index that nothing else needs.
A read or an upload now returns a *seal* with each chunk, and those calls ask for it. A token that reads the whole tree needs none.

**Above a prefix, refuse; do not filter.** The first plan was to filter listings of `apps/` down to `apps/team`. But a page's
cursor is the next key, hidden or not; the listing would be validated against hidden names, so that the commit
aborted with nothing to show; and a watch would return early for a hidden commit. Refusing has none of those. Such a directory is like
one with only the `x` bit.

**Revocation.** Pushing a list to the nodes misses one that is down or paused. Each node instead asks for the list, with a
read index, and trusts it for 3 s; `revoke` waits that long. It asks only while tokens arrive, so an idle cluster stays silent.
A strict lease would have stopped all reads whenever the system shard was out of reach, which today stops only new snapshots and
commits. So a node that cannot ask goes on serving the snapshots that existed when it last could.
At first it also took any unexpired join token, and so gave the key to a revoked one. Now it enlists a node, or declares
one lost, only for a token that was made from a node's directory in the last few minutes, and it is also sent the list and saves it:
see [that bug](bugs/a-revoked-founding-token-gets-the-key.md).

**Expiry.** A node whose clock said "expired" while the cluster's did not used to answer "unavailable". But cluster time
lags by the length of every outage, so all nodes would have, and a refused commit would have looked like one in doubt.
Now a node just refuses, and the client asks two more.

**A forbidden change is refused when it is staged.** Left to the commit, one stray write kept all the rest from landing.
The client reads the grant in its own token. That is a courtesy; the guard still checks.

**What is left open.** A node does not limit the connections of strangers.
