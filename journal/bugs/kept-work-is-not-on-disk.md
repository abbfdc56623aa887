# "The work is kept" is said before the work is on disk

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestKeptWorkIsOnDisk` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `--verify` failed, or `mews mount` was interrupted, and the power failed within half a minute. The transaction was back at its start, and committed nothing with exit 0.

**Cause.** A mount appends to the journal without syncing, and did not sync when it ended.

**Fix.** `Mount.Close` syncs the journal unless the transaction has ended, and reports a failure. Files that could not be staged are synced where they are left.

**Cost.** One more sync at the end of a run that has yet to commit. Not measured.
