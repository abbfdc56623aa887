# A full disk refuses a busy fleet's deletions and outcomes

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestOutcomesFromBeforeADiskFilledKeepNobodyFromDeleting` and `TestAnIdentityWhoseCommitsAreRefusedStillLearnsOutcomes` in `internal/node`
- **Format or protocol:** nodes have a new call

**How it showed.** An identity made ordinary commits, and then something else filled the disk. Its deletions got `no-space`. So did `outcome`, for any transaction that was undecided, whenever its commits did.

**Cause.** The limit on outcome records, which came with [the fix for empty commits](empty-commits-fill-every-disk.md), counted those from while there was room against the small share of a full disk. Commits and questions had the same limit.

**Fix.** Records are charged only while a disk is low. Commits stop at half of the share, so an identity can still settle those that are in doubt.

**Cost.** An identity can take twice as much of a full disk by asking about outcomes. Past that, such a question is still refused until the charge fades; one about a decided transaction never is.
