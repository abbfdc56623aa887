# A node that has missed a revocation calls a good token revoked

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester who tried to break the fixes to revocation
- **Test:** `TestANodeThatHasMissedARevocationAsksBeforeItRefuses` in `internal/service/guard`
- **Format or protocol:** unchanged

**How it showed.** A name was revoked a second time while one node was cut off. That node then refused the name's new token, until some other token called it.

**Cause.** A token names the revocation that it was made after. The node refused one that named another than it knew of, at the door, before anything had made it fetch a newer list.

**Fix.** Such a token passes the door, and is judged by a current list before its call runs.

**Cost.** None.
