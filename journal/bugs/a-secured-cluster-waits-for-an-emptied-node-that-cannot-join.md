# A secured cluster waits for an emptied node that cannot join

- **Class:** crash or hang
- **Status:** open
- **Found by:** the recorded check of the promises
- **Test:** `TestAnEmptiedNodeJoinsBesideOneThatWasRebooted` in `internal/service/guard` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** A secured cluster does not recover by itself if one node of the system shard comes back with an empty disk while another has been rebooted, as after a power cut. Nothing is lost: run `mews node lost NAME --dir DIR` on another node's machine, and the emptied node joins as a new one.

**How it showed.** The power failed everywhere, and one node came back with an empty disk. Every node was running, and three minutes later nothing was served. An open cluster recovers.

**Cause.** A rebooted replica waits to hear from the emptied node. That has lost the cluster's key, and a join token cannot be checked without a majority of the system shard.

**Why it stays.** No safe fix is possible. In one history B is rebooted, and C loses its disk. In another, the token is revoked on B and C while A is cut off; then C goes down, B is put back from a copy, and a thief shows the token under C's name.
A and B hold the same in both, and are asked the same. To admit the node in the first is to give the key to a revoked token in the second, [as once happened](a-revoked-founding-token-gets-the-key.md).
So it takes someone who has the key.
