# A wrong clock undoes a revocation, or makes new tokens expired

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAClockThatIsYearsBehindNeitherUndoesARevocationNorEndsAToken` and `TestTokensLastAsAskedThoughTheClusterWasFoundedInTheFuture` in `internal/service/guard`
- **Format or protocol:** tokens have a new field; older ones are judged as before

**How it showed.** A name revoked through a node whose clock was years behind worked again after the next revocation. In a cluster founded with clocks hours ahead, new tokens for an hour were refused as expired.

**Cause.** A token's expiry, and the time at which a revocation may be dropped, came from one node's clock, and were then compared with cluster time.

**Fix.** A token that the cluster issues expires in cluster time by its timestamp and its length of life. Its expiry by the time of day starts from cluster time if the issuing node is over a minute behind that. A revocation is kept until both clocks are past all that it names. A token made from the key has no timestamp, so for its first ten minutes only the node's clock judges it.

**Cost.** While cluster time is ahead of the nodes' clocks, a token can last a tenth longer than asked, and for as long as the cluster is down meanwhile. `mews status` does not report clocks that disagree.
