# A large rename is given up on a busy node

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of the limits
- **Test:** `TestAGrowingCommitStaysOnANodeThatIsOnlyBusy` in `client`, where `TestAGrowingCommitStaysOnANodeThatSeldomGrantsAProbe` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** On nodes that are starved of CPU, a rename or removal of a very large directory can fail with `it made no progress`, and the watchers of a commit that large can give up. With 300 of them, nodes have used 220 MiB more than their cache plus 1 GiB. A commit that fails has changed nothing: commit again when the nodes are less busy, and resume a watcher with the `--after` that it names.

**How it showed.** Beside 300 watchers, on a machine with several times more work than cores, `mews mv` of 100,000 entries failed seven times of seven with "it made no progress", though it was making some.

**Cause.** The client probes a node with `Begin`, the first call that a busy node refuses, and took a refusal for silence. So it began the rename again on one node after another, and gave up at the timeout.

**Fix.** For a commit that may grow, a refusal as `overloaded` is a sign of life. The client stays on such a node while that has granted a probe in the last 5 s, or no other node has.

**Cost.** If a node is cut off and also says that it is overloaded, such a commit leaves it after about 6 s instead of 1.

**What remains.** With the fix the rename landed in one run of six: at a load of 103 on 32 cores, and not at 149 or more, once even with a timeout of 150 s. It was not run on a quiet machine.
A node that grants no probe for 5 s, while another does, cannot be told from one that is cut off. To stay on it would make such commits wait out their timeout in a real partition.
At 31239aa7, at a load of about 200, such a commit and such a rename both landed. But 136 of the first one's 300 watchers gave up, and all of the second's, and two nodes with a cache of 128 MiB reached 1,287 and 1,374 MiB. No test shows that.
