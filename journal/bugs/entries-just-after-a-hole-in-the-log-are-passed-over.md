# Entries just after a hole in a damaged log are passed over

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester who read the fix that kept such logs
- **Test:** `TestASoundReplicaCatchesUpFromAnElectionJustAfterALongHole` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** Two replicas had a hole of two entries in their logs, and an election right after it. The sound third lacked only later entries, and never caught up.

**Cause.** It came with the fix that [keeps a log with holes](the-only-sound-copy-cannot-catch-up-from-damaged-logs.md). A hole is crossed in growing strides, and the last went past entries that could be read.
Across an election their terms were then unknown, so the third needed a snapshot, which neither could read.

**Fix.** The end of each hole is then found by reading backwards. Readable entries between two holes can still be passed over, if a stride clears them all.

**Cost.** One more failed read for each hole, at the start of a damaged node.
