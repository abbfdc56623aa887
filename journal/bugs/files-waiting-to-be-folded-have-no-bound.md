# The files that wait to be folded have no bound

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of security
- **Test:** `TestOnlySoManyLightFilesWaitToBeFolded` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A narrow token gave 30,000 files 64 empty appends each, commit after commit. A node had 97,000 goroutines and passed its cache plus 1 GiB, and they had hardly drained 30 s after the token was revoked.

**Cause.** Each file that was due to be folded had a goroutine, which waited for one of eight turns. To make a file due cost far less than to fold it.

**Fix.** While 1,024 files are waiting or being folded, one whose chain is light is left as it is: under 1 MiB of weight, and under 2,048 versions. Its next patches have it looked at again.
A heavier one still waits its turn, so the bound on what a read must apply is as it was.

**Cost.** While the queue is full, anyone's light files go unfolded, and are somewhat slower to read until they are next patched. Heavy files are not counted against a limit: each has cost its sender
a megabyte of appends, the search of 512 MiB by swaps, or 2,048 commits. Each file of a commit still has a goroutine for the moment that it takes to weigh it.
