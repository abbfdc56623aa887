# Revoking your own name exits with 1

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnAdminCanRevokeItsOwnName` in `internal/service/guard`
- **Format or protocol:** unchanged

**How it showed.** `mews token revoke` of the caller's own name took effect, but failed with "the token has been revoked".

**Cause.** The call waits three seconds for every node to know. A call whose token lapses is cancelled, and this one's had.

**Fix.** Once the revocation is stored, the wait goes on whatever becomes of the call.

**Cost.** A node that stops may wait three seconds for such a call.
