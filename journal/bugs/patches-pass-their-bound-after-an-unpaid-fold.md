# A file's patches pass their bound after an unpaid fold

- **Class:** security
- **Status:** fixed
- **Found by:** a review of the fix for `folds-write-past-the-disk-quota`
- **Test:** `TestAFullBacklogStillHoldsPatchesBackAfterAnUnpaidFold` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** Sixteen identities, each left over its quota by it, appended 34 MB to one file. Nobody could pay for the fold, and yet the next patch was let in. Every read applies all such patches.

**Cause.** When its payer was over its quota, the leader forgot the file's backlog, and so its weight. The next patch found none, or an empty one.

**Fix.** A full backlog is kept, with nothing running for it. The next identity to patch the file becomes its payer, and waits until it has been folded.

**Cost.** That identity may be put over its own quota by the fold, and then has its patch refused. The leader keeps a small record of such a file until it is next patched, or the node restarts.

**The first test was wrong.** It held sixteen commits at their prepare, and so needed each to keep its lease of a second. On a stalled machine one lost it, and its writer, by then over its quota,
was rightly refused another attempt: four runs of six, with the process paused for 1.3 s at a time. The test now holds the folds back instead, and passed all six. It still fails without the fix.
