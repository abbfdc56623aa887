# Appends can take a file just past its limit

- **Class:** other promise
- **Status:** open
- **Found by:** the author of the fix that caused it
- **Test:** `TestAnAppendBeneathALargeOneCountsTowardsAFilesLimit` in `internal/state/shard`
- **Format or protocol:** unchanged
- **Known issue:** An append that lands at the same time as one over 256 KiB larger may not be counted towards the file's limit of 16 GiB, so the file can pass the limit by as much as such appends added. A restore or an import refuses a file that large. Start a new file well before the limit.

**Cause.** It is the price of [bounding what one command writes](appends-that-land-beneath-others-fill-every-disk.md), which was the worse bug.
The size is right again once the file's latest version has been folded.

**Considered, and not built.** To keep the size in a record of its own changes the store's format. To make a large append wait for a commit of many files changes
what a replica answers to a command, and old and new replicas would then differ in plain use. To count all appends under way in advance counts some twice, and would refuse a busy log far too early.
