# The only sound copy of a shard cannot catch up from two damaged logs

- **Class:** crash or hang
- **Status:** partly fixed
- **Found by:** a test of damage that failed now and then, run with one slow disk
- **Test:** `TestASoundReplicaCatchesUpFromLogsThatAreDamagedFurtherBack`, `TestASoundReplicaCatchesUpFromTheEntryAfterTheDamage`, `TestASoundReplicaCatchesUpFromLogsThatAreDamagedInDifferentPlaces`, `TestASoundReplicaCatchesUpFromDamagedLogsAcrossAnElection` and, expected to fail, `TestASoundReplicaCatchesUpFromTwoDamagedSnapshots` in `internal/replication`
- **Format or protocol:** unchanged
- **Known issue:** If two replicas of a shard are damaged, and the sound third lacks a write that is damaged in both their logs, or has been away for longer than those go back, it never catches up, and neither damaged node is refilled. No answer is wrong, but the two keep handing each other the leadership; copy out what you need, and restore a backup.

**How it showed.** Two replicas of a shard were damaged, and the sound third had missed only the empty entry of an election. It never caught up. The other two handed the leadership to each other several times a second, and no node could be refilled.

**Cause.** A replica that met damage in its log at the start dropped every entry that it had applied, the readable ones too. So the third needed a snapshot, which neither could read. Nor could it be elected, with a shorter log.

**Fix.** Such a replica keeps its whole log, with holes where it cannot be read. As leader it sends the entries up to a hole. It then tries a snapshot, and hands on the leadership when that fails, so the third takes each entry from whichever has it.
To send the entry after a hole, Raft must name the term of the one before. That is known if the entries on both sides of the hole are of one term.
The first form of this fix kept only what follows the damage, and [kept a node from starting](damage-to-an-overwritten-entry-costs-the-store.md).

**What remains.** The third still needs a snapshot if neither log can give it the next entry: both have been truncated past it, or it is damaged in both, or in one while the other cannot name the term before it. If both copies of the state are damaged too, nobody can send one.
Where the same write is damaged in all its copies, no fix is possible: to elect the third as it is would lose an acknowledged write.
Where the two states are damaged in different places, a snapshot could be pieced together from both. That needs both to stand at one entry, and a new protocol for parts of snapshots, in which a slip gives wrong answers where today there are none. It was not tried.

**Cost.** One more read of each applied entry, only at a start that meets damage. Not measured.
