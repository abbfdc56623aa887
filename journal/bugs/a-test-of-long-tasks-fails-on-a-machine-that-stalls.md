# A test of long tasks fails on a machine that stalls

- **Class:** other promise
- **Status:** fixed
- **Found by:** CI, on a busy machine
- **Test:** `TestTasksThatOutlastTheirSnapshots` in `client`
- **Format or protocol:** unchanged

**How it showed.** The test failed once in CI, and its output was cut. Stopped for 1 to 4 s every few seconds, it failed in 5 runs of 13; beside two spinning processes on two cores, in none of 8.

| Where | What it got |
|---|---|
| an idle follower | its snapshot "is older than the cluster keeps": it had missed its renewals, and has no journal to compare by |
| open conflicts stay open | the same, seen as an abort for a conflict whose paths can no longer be had |
| a revert; a commit that restores an upload | "aborted (expired)": over 2 s passed between the last snapshot and the commit |
| setting up a large file | the same |

**Cause.** The bug was in the test. Its cluster keeps 2 s of real time, and every step had to take less. Each answer above is the promised one for a snapshot that has expired.

**Fix.** `nodetest.OnVirtualTime` runs a test with its nodes and clients inside `testing/synctest`, where work takes no time. The retention times and the assertions are the same.
Each case now has a cluster of its own. The other tests of `client` that have a short retention time run that way too.
Taking away `renewal`, `renewal-uploads`, `renewal-set-aside`, `spare-chunks` or `renewal-while-waiting` still fails them.

**Cost.** A process for each such test, with one thread, and the nodes' disks in memory. So they meet fewer races between threads; chaos still has renewals on real time.

**Failed tries.** Setting up the large files by a transaction that follows mended only part of the last row. With real disks, virtual time stood still: a node that restarts pauses while it removes a log, and Pebble holds a mutex meanwhile.
