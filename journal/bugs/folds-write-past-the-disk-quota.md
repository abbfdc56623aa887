# One small commit has many times its quota written

- **Class:** security
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestTheFoldsOfOneCommitStopAtTheQuota` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** An identity with a quota of eight files swapped a few bytes in each of 48 that shared one chunk. All 48 were written again.

**Cause.** A fold was charged afterwards, and refused only by a full disk. The payer was whoever had patched the file last, who might have added one byte to another's thousands of swaps, or nobody if the patch was a repeat.

**Fix.** A fold starts only if its payer is within its quota. Otherwise it is left to whoever patches the file next, and until then reads apply the patches. The payer is whoever added most of the weight. Only the fold that a read starts, of over 32 MiB of appends, has no payer: those bytes were charged when they came.

**Cost.** The eight folds that a node runs at once can still pass a quota, by a file each. The next identity to patch a file that was left pays for folding it. Not measured.
