# A retry in a mount calls an outage "invalid"

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestARetryInAMountFailsWithTheKindOfItsCause` in `client/internal/attach`
- **Format or protocol:** A mount has one more reply for the commands that share its transaction. Nothing need be done.

**How it showed.** A transaction was mounted, and no node answered. `mews --json retry` failed with the kind `invalid`, which tells a script that it is no use to try again.
With no mount the kind was `unavailable`. The work was kept. A recorded run under faults found it.

**Cause.** The mount makes the retry, and sent back only the text of its error. The caller took every failure for a refusal.

**Fix.** For a retry, the mount sends the kind too. Its other answers stay as they were, since a refusal to commit must not pass for an abort.

**Cost.** None.
