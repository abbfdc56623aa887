# The only sound copy of a shard cannot catch up from two damaged logs

- **Class:** crash or hang
- **Status:** partly fixed
- **Found by:** a test of damage that failed now and then, run with one slow disk
- **Test:** `TestASoundReplicaCatchesUpFromLogsThatAreDamagedFurtherBack`, `TestASoundReplicaCatchesUpFromTheEntryAfterTheDamage` and, expected to fail, `TestASoundReplicaCatchesUpFromLogsThatAreDamagedInDifferentPlaces` in `internal/replication`
- **Format or protocol:** unchanged
- **Known issue:** If two replicas of a shard are damaged, and the sound third lags behind the damage in their logs, it never catches up, and neither damaged node is refilled. No answer is wrong, but the two keep handing each other the leadership; copy out what you need, and restore a backup.

**How it showed.** Two replicas of a shard were damaged, and the sound third had missed only the empty entry of an election. It never caught up. The other two handed the leadership to each other several times a second, and no node could be refilled.

**Cause.** A replica that met damage in its log at the start dropped every entry that it had applied, the readable ones too. So the third needed a snapshot, which neither could read. Nor could it be elected, with a shorter log.

**Fix.** Such a replica keeps the entries that follow the damage. To send the first of them, Raft must name the term of the damaged one. That is known if the log's truncation point and the entry after the damage are of one term.
The first form of this fix [kept a node from starting](damage-to-an-overwritten-entry-costs-the-store.md).

**What remains.** A third that lacks a damaged entry of each log still needs a snapshot. So does one that lacks only the entry after the damage, if the term has changed since the log was truncated.
Where both copies of the entry are damaged, no log can help. Where the logs are damaged in different places, the third could take each entry from whichever has it. That needs a log with holes, whose terms are unknown, and was not tried: Raft takes every entry between the first and the last to be there.
To elect the third as it is would lose acknowledged writes.

**Cost.** One more read of those entries, only at a start that meets damage. Not measured.
