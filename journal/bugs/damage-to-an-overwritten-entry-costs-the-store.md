# Damage to an overwritten log entry costs a node its store

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a review of the fix for [two damaged logs](the-only-sound-copy-cannot-catch-up-from-damaged-logs.md), which caused it
- **Test:** `TestDamageToAnOverwrittenEntryCostsNoStore` in `internal/replication`
- **Format or protocol:** unchanged

**How it showed.** A leader was cut off with entries that it could not commit, and its successor's replaced them. A bit flipped in the table that still had the old ones. At the next start the shard did not load, and a node in that state sets its whole store aside.

**Cause.** The replica looked for the damage by reading each entry alone, which stops at the newest copy, and found none. It then loaded the log by a scan, which reads the older copies too.

**Fix.** It looks for the damage with scans as well.

**Cost.** An iterator for each applied entry of the log, only at a start that meets damage. Not measured.
