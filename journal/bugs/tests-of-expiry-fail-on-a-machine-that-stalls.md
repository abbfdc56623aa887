# Tests of expiry fail on a machine that stalls

- **Class:** other promise
- **Status:** fixed
- **Found by:** the tests, on a busy machine
- **Test:** `TestLongRuns` and `TestGitAnswersAfterALongPause` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A script was told that its snapshot "is older than the cluster keeps" before it had begun to wait for that, or its last commit was "aborted (expired)".
Stopped for 4 to 8 s every few seconds, both tests failed at the first try.

**Cause.** The bug was in the tests. Their clusters keep a snapshot for about 5 s of real time, and so every other step had to take less. Each answer was the promised one.
These tests run mounts and real programs, so they cannot have [virtual time](a-test-of-long-tasks-fails-on-a-machine-that-stalls.md).

**Fix.** `node.World.HighestFloor` lets a test bound what may be collected. A snapshot now expires only if it is too old, and is also from before the point at which the test waits for an expiry.
The retention times, scripts and assertions are the same. The like tests of `agents`, `backup`, `git/past`, `mcp`, `repair` and `transfer` have it too, through `nodetest.StartExpiring`.

**Cost.** Each case needs a cluster of its own. In `cmd/mews` and `agents` it runs in the test's process.

**What remains.** Most tests still fail if the machine stands still for over 20 s: `init` gives up after that, and a call after 30 s, as they should.
