# The only sound copy of a shard cannot catch up from two damaged logs

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a test of damage that failed now and then, run with one slow disk
- **Test:** `TestASoundReplicaCatchesUpFromLogsThatAreDamagedFurtherBack` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** Two replicas of a shard were damaged, and the sound third had missed only the empty entry of an election. It never caught up. The other two handed the leadership to each other several times a second, and no node could be refilled.

**Cause.** A replica that met damage in its log at the start dropped every entry that it had applied, the readable ones too. So the third needed a snapshot, which neither could read. Nor could it be elected, with a shorter log.

**Fix.** Such a replica keeps the entries that follow the damage. A third that lacks the damaged entry itself, or the one just after it, still needs a snapshot.

**Cost.** One more read of those entries, only at a start that meets damage. Not measured.
