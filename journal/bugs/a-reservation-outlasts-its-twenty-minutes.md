# A reservation outlasts its twenty minutes

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of transactions
- **Test:** `TestAReservationEndsInTwentyMinutesHoweverItIsInterrupted` in `internal/service/notice`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A reservation's 20 minutes start again if the node that keeps reservations changes or restarts, or if the holder is silent for some seconds. Younger commits then wait longer; nothing is lost. `mews release` ends it.

**How it showed.** After a rolling restart at minute 5, or with the holder paused for 12 s, a younger commit still failed as `reserved` at minute 22.

**Cause.** The 20 minutes count from when the hub first heard of the holder. It keeps that in memory, and forgets it when the holder's lease of 3 s runs out.

**Fix.** None yet. To count from the birth in the transaction's ID is a small change, but a transaction that first listens late, as with `mews check --wait`, would then hold for less time or not at all,
and long tasks are the ones that need to. The client would have to say for how long it has held, which changes both protocols, and is still only its own word. Neither was tried.

**Cost.** None.
