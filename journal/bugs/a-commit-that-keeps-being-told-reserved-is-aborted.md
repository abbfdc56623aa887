# A commit that keeps being told "reserved" is aborted

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommitThatIsToldReservedAgainAndAgainStaysOpen` in `client`
- **Format or protocol:** A node's answer on the room for an outcome also has the record's attempts. An older node leaves them out, and the old behaviour remains.

**How it showed.** A caller of the API sent its commit again each time that it was refused as `reserved`, as it is told to. When each try took over 80 ms to lay its
intents, the 65th ended the transaction as `fenced`, though nobody had asked for its outcome. The Go SDK waits with `Check`, and seldom gets that far.

**Cause.** A commit lays its intents while it asks about reservations. A slow attempt renews its lease, which takes one of the 64 places in the outcome record for good.

**Fix.** Once the record names any attempt, a commit lays no intents until it knows that it need not wait. The bound stays: a transaction
whose attempts are overtaken 64 times for other reasons is still aborted, with its work kept.

**Cost.** One more read of a key in each commit, beside its planning. Not measured.
