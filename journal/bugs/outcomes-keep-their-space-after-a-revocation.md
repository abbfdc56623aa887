# A token's outcomes keep their space long after it is revoked

- **Class:** security
- **Status:** open
- **Test:** `TestTheOutcomesOfARevokedTokenGiveTheirSpaceBack` in `internal/node`
- **Format or protocol:** unchanged
- **Known issue:** Any token can store small outcome records without end, by committing nothing or asking for outcomes, and nothing removes them before the outcome retention time (30 days). One that is left to do so for many hours can fill the disks, and revoking it gives no space back: revoke it when `MewsDiskAlmostFull` fires or the log names it, or add disk space.

**How it showed.** By reading; the test shows only that a record outlasts the revocation and a sweep. A record takes from about 30 to 650 bytes. Once a disk is low, an identity gets a thirty-second of what is free in each 37 minutes, so it needs about eight hours from there to a full disk.

**Cause.** The charge for a record fades with the retention time, but the record stays for the outcome retention time.

**Fix.** None. To drop such a record would let an answer change. A charge that fades over 30 days was considered: mews cannot tell these records from those of a busy fleet, whose deletions it would then refuse for weeks.

**Cost.** None.
