# Revoking a name misses some of its tokens after a node is put back

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestRevokingANameEndsTokensFromATimeThatWasGivenUp` in `internal/service/guard`
- **Format or protocol:** a grant and a revocation each have a new field. Older tokens and revocations work as before, but once a node of this version has revoked a name, one of an older version cannot make a good token for it

**How it showed.** A single node was put back to an old copy of its directory. `mews token revoke agent` then said that it had revoked every token of that name, and one that had been made since the copy went on writing.

**Cause.** A name's revocation covered the tokens that were issued up to its timestamp. Cluster time resumes from the copy, so that token seemed to come later.

**Fix.** No clock can tell, so each revocation of a name has a random ID, and a token carries the ID of the one that was in force when it was made. Any other token of that name is revoked.

**Cost.** Making a token takes one more read of the system shard.
