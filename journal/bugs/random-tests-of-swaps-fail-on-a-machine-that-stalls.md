# Random tests of swaps fail on a machine that stalls

- **Class:** other promise
- **Status:** fixed
- **Found by:** stopping the tests of `client` for 1 to 5 s at random, on a busy machine
- **Test:** `TestAnyRetryCanBeFinished` in `client`
- **Format or protocol:** unchanged

**How it showed.** In one of two runs of the package, that test got "aborted (fenced)" for a commit whose swap did not apply. `TestALostSwapIsNamedEvenIfItsTextComesBack` got an abort
that named no path. It did not print the reason then, and did not fail again in 50 runs alone, so it is only likely that this was a fence too.

**Cause.** The bug was in the tests. A commit whose first try goes unanswered cannot trust a refusal of its second. The client fences it, and reports that in place of `no-match`,
as [the tests' limits](../../docs/testing.md#not-yet-covered) say. These tests make hundreds of commits that are refused.

**Fix.** They and `TestComparingAgainstAReplay` take a fence for a refusal, but only if a try of that very commit was seen to go unanswered, and a check or a read then shows
that a staged swap does not apply. Any other fence still fails them. With the first refusal of each commit lost on purpose, all three pass. With a client that fences every refused swap, all three fail.

**Cost.** A script or a test that expects one particular commit to be refused can still fail, if a stall strikes within that commit.
