# After a long pause, a write covers another's new file

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnExpiredSnapshotIsAnOrdinaryRetry` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** A model listed a directory, another agent made a file there, and the snapshot expired. The model's next call made a file of that name, which replaced the other's and landed.

**Cause.** A conflict that is found by comparing names only the directory whose listing or search differs. An open conflict guarded its own path and those above it, and nothing below.

**Fix.** While such a conflict is open, no path under its directory takes a change: no write, removal or rename.

**Cost.** The first write under that directory after such a pause fails with `EBUSY`, even to a file that nobody else has touched. That costs the model a turn.
