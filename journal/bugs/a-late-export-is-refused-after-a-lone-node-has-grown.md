# A late export is refused after a lone node has grown into a cluster

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the fix for [a late export after a recovery](a-late-export-after-a-recovery-undoes-a-lost-commit.md), which caused it
- **Test:** `TestANodeThatJoinsIsNoConfirmation` in `internal/service/directory` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a one-node cluster has ever had a `mews node confirm` and a second node then joins, the next `mews export --git` takes the join for a confirmation. If it comes over the retention time (30 minutes by default) after the last export, it stops, though nothing was lost. Export just before and after the join, or give `--overwrite` once for each branch.

**How it shows.** A lone node was rebooted and confirmed, exported from, and given two more nodes. The next export came late, and stopped with "a node has been confirmed". The test shows the changed number, not the export.

**Cause.** `Directory.Recoveries` leaves out a lone node's confirmation only while that node is alone.

**Why it is open.** No fix was tried. To count that confirmation always would stop a late export after every reboot of a lone node. To leave it out for good, it must record that the node was alone, which changes a stored format.
The fix that caused this stays, since without it an export undoes a lost commit and says nothing.
