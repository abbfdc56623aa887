# What was appended to a large file cannot be got back once the snapshot has expired

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestTasksThatOutlastTheirSnapshots` in `client`
- **Format or protocol:** unchanged

**How it showed.** A kept transaction renamed a large file and appended a line, or appended over 4 MiB. Another commit replaced the file, and the retention time passed. `mews cat --mine` then failed with "there is no chunk", and `mews diff` did not show the work.

**Cause.** Such an append is staged as the whole file, which names the snapshot's chunks. As in [a revert](a-staged-revert-of-a-large-file-is-lost-at-expiry.md), those had no spare copies, and were collected.

**Fix.** A rewrite that adds anything of the transaction's own fetches the chunks that have no copy. A change of mode alone does not.

**Cost.** The first such append downloads the file. Ordinary appends, which the cluster applies, do not. Not measured.
