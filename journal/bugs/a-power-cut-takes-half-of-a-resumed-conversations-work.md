# A power cut takes half of a resumed conversation's work

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestWhatACallHasStagedIsOnDiskWhenItEnds` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** By reading, and by counting the journal's unwritten pages. After a power cut an agent's own record could have a call whose reads and writes the journal had lost. Resumed, it would land only the rest.

**Cause.** A mount syncs its journal only at a commit, at a program's `fsync`, and at its end.

**Fix.** The journal is synced when each tool call ends, before the agent records the result.

**Cost.** A sync for each call. Not measured.
