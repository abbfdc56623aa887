# A released transaction reserves again after a restart

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of reservations
- **Test:** `TestAReleasedTransactionReservesNothingAfterARestart` in `client`
- **Format or protocol:** `ListenResponse` gains `released`, which an older client ignores

**How it showed.** An admin ended a holder's reservations with `mews release` or `mews outcome`. After a rolling restart it held them again, and younger commits failed as `reserved`.

**Cause.** Only the hub and the node on which the client listened knew of the release, both in memory.

**Fix.** The client is told too, and no longer asks to reserve when it opens another stream. A client that ignores this gains nothing that it could not get from a new transaction.
The news takes a few seconds to reach the client, so a release just before both nodes are restarted must be repeated.

**Cost.** The released transaction checks for conflicts once more.
