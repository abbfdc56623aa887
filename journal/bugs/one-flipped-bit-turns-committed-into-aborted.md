# One flipped bit turns "committed" into "aborted"

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestARecordThatCannotBeReadIsNotTakenForAnEmptyOne` in `internal/state/shard`
- **Format or protocol:** unchanged

**How it showed.** A commit had a message of 600 bytes, and one bit of it flipped on one node. Once that node led the shard, `mews outcome` said `aborted`,
while the files were there. Any failed read did the same.

**Cause.** Pebble keeps a value of 512 bytes or more in a file of its own. If that cannot be read, `Get` returns an empty value and no error, and only its
closer tells. `statepb.Load` dropped the closer's error, so the outcome looked undecided, and was aborted. The list of revoked tokens and a node's identity
could load as empty in the same way.

**Fix.** `statepb.Get` returns the closer's error, and `Load` and the check of the format go through it. Every other use of a value or an iterator was read: all
check for an error. The collection of outcomes read each value only for its length, and no longer does.

**Cost.** None.
