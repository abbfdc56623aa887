# A node that is cut off honours a new token that has been revoked

- **Class:** security
- **Status:** open
- **Test:** `TestANodeThatMissedARevocationRefusesEvenATokenJustMade` in `internal/service/guard`
- **Format or protocol:** unchanged
- **Known issue:** A node that could not be reached during a revocation, and has had no majority since, still honours an admin or join token made with `--dir` or by `mews init`, until that is ten minutes old (an hour, if the node is in no cluster yet). If such a token leaks, keep those nodes stopped or out of reach for that long.

**How it showed.** A token was made from the key and revoked while a node was down. That node came back alone, and gave the token the authority's key.

**Cause.** Operators must be able to mend a cluster that has no majority, so such a node takes a token that has just been made as proof that its bearer has the key. See [the wider bug](a-revoked-founding-token-gets-the-key.md).

**Fix.** None. The node has heard nothing that tells this token from one that was not revoked. The command would have to prove to it that it has the key at that moment, in place of showing a token.

**Cost.** None.
