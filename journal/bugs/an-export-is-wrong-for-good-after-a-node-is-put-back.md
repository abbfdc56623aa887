# An export is wrong for good after a single node is put back to an old copy

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportNoticesAClusterThatWasPutBack` in `internal/access/transfer`
- **Format or protocol:** the note of an export has a `marker`. Each version reads the other's notes, and one without it is trusted as before

**How it showed.** A single node was put back to a copy from before the last export. Later exports exited with 0, kept the commits that had been given up, and left out the first of the new ones.

**Cause.** The note knew its place by the cluster's ID and a timestamp. The copy has the same ID, and hands out the same timestamps again.

**Fix.** Each export aborts a transaction on purpose, and notes its ID. If the cluster does not know that outcome the next time, it is treated as another cluster: the export stops unless that undoes nothing, or it is given `--overwrite`.
An export whose token may not ask about that outcome takes a snapshot. The marker says nothing if only some shards of a larger cluster have lost commits, by `mews node confirm` or `lost`.

**Cost.** Two more requests and one stored outcome for each export. The commits since the last export are folded into one when the identity changes.
