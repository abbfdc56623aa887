# A released transaction reserves again after a restart

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of reservations
- **Test:** `TestAReleasedTransactionReservesNothingAfterARestart` in `client`, and `TestAReleasedTransactionReservesNothingInANewProcess`, which is expected to fail
- **Format or protocol:** `ListenResponse` gains `released`, which an older client ignores
- **Known issue:** After `mews release ID` and a restart of the nodes, a new process that listens in that transaction, such as another `mews check --wait`, reserves again. Release it again.

**How it showed.** An admin ended a holder's reservations with `mews release` or `mews outcome`. After a rolling restart it held them again, and younger commits failed as `reserved`.

**Cause.** Only the hub and the node on which the client listened knew of the release, both in memory.

**Fix.** The client is told too, and no longer asks to reserve when it opens another stream. A client that ignores this gains nothing that it could not get from a new transaction.
The news takes a few seconds to reach the client, so a release just before both nodes are restarted must be repeated.

**Still open.** Only the process that was listening remembers the release. A tester ran `mews check --wait` again after a rolling restart, and a younger commit failed as `reserved`.
No fix has been tried. It would record the release in the kept transaction's file, which changes that format, and would still miss a release of which no process had heard.

**Cost.** The released transaction checks for conflicts once more.
