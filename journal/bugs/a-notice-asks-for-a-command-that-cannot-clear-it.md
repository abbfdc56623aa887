# A notice asks for a command that cannot clear its conflict

- **Class:** other promise
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestAFileThatWasSearchedTooIsNotLeftToCat` in `internal/access/repair`
- **Format or protocol:** unchanged

**How it showed.** For a file that had been searched as well as written, the notice asked for `mews cat`. The rewrite after that failed with `EBUSY`.

**Cause.** A file's content does not show the result of a search.

**Fix.** The notice then asks for `mews retry --show`.

**Cost.** None.
