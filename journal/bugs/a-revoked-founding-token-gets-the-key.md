# A revoked founding token gets the authority's key

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnIdleNodeThatRestartsAloneKnowsWhatWasRevoked` and `TestANodeThatMissedARevocationTrustsOnlyTheKey` in `internal/service/guard`
- **Format or protocol:** tokens have a new field, nodes a new call and a file `revoked`; older tokens work, but not without a majority

**How it showed.** The first admin's token and join token were revoked. A node that later had no majority to ask gave the one the authority's key, and let the other declare nodes lost.

**Cause.** Without a current list of revocations, a node trusted any token that had been made from the key, for all of that token's life. The list was only in memory, and was fetched only while tokens arrived.

**Fix.** `revoke` sends the list to every node, and each saves it beside the key. A node also fetches it when it starts. Without a current list, [only the key itself](a-cut-off-node-honours-a-new-token-that-was-revoked.md) will do.

**Cost.** Without a majority, `node lost` and `node confirm` need the key; the token of `mews init` no longer does. A revocation costs one call and one synced file on each node.
