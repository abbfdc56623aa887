# A staged revert of a large file is lost when the snapshot expires

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestTasksThatOutlastTheirSnapshots` in `client`
- **Format or protocol:** unchanged

**How it showed.** A transaction reverted the removal of a large file, and was left for the retention time. Its commit failed with `missing-chunk`,
and the content was nowhere. Also, `mews diff` and `mews cat --mine` failed for an upload that had been collected, although its copy was there.

**Cause.** Spare copies were made only on upload, and a revert stages old chunks by name. Only a commit or a retry looked at the copies.

**Fix.** In a kept transaction, `WriteContent` fetches each chunk that has no copy. Reads of staged content fall back on the copies.

**Cost.** A revert in a kept transaction downloads the large files that it brings back. Not measured.
