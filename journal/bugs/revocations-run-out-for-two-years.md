# After 20,000 names have been revoked, no token can be for two years

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestALeakedTokenCanBeRevokedWhenTooMuchHasBeen` in `internal/service/guard`; `TestClusters/secure` in `cmd/mews`
- **Format or protocol:** the command that stores a revocation carries its limit. An older replica would refuse one past the 20,000th, so upgrade every node before that

**How it showed.** 20,000 names were revoked in two minutes. An admin's token could then be revoked neither by itself nor by name, and the error's advice did not help. A fleet that revokes each agent's name gets there in five rounds, and a leaked admin's token could do it to save itself.

**Cause.** There was one limit for all revocations, and it was in no document. That of a name is kept for as long as any token can last.

**Fix.** Names stop at 20,000, and single tokens, which are dropped a day after they expire, at 40,000. The last 10,000 are for `mews token revoke --dir`, which takes the key. Each refusal names the next way, and the guide has the limits. To keep a name for less time would take a record of every token, and none can be kept of those that are made from the key.

**Cost.** The list that each node holds can be two and a half times as long. Past 20,000, a name still cannot be revoked without the key.
