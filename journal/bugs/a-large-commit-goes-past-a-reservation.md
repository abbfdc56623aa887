# A commit of more than 5,000 paths can go past a reservation

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestEveryPathOfALargeCommitWaitsForAReservation` in `client`
- **Format or protocol:** `Yield` gains `continues`. Older nodes ignore it; nothing to do.

**How it showed.** A younger commit of 5,001 files, of which the last was reserved, landed at once, and cost the holder its attempt.

**Cause.** The hub was asked about the first 5,000 only.

**Fix.** It is asked about all, 5,000 at a time.

**Cost.** Up to 40 calls to the hub for the largest commit, beside its prepare.
