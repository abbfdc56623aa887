# A single node serves an old copy after a reboot

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestASingleNodeNoticesAnOldDirectoryAfterAReboot` and `TestASingleNodeNoticesAnOldDirectoryAfterAPowerCut` in `internal/node`, where `TestASingleNodeWhoseWholeMachineIsPutBack` is expected to fail
- **Format or protocol:** a node keeps a small file in `/var/tmp/mews-UID`; install the new `mews.service`, which lets it
- **Known issue:** A cluster of one node cannot tell that its whole machine has been put back from a copy, or that an old directory is started on another machine, and serves the old tree. Take a backup first, run three nodes, or found it without `--single`, so that it asks after each reboot.

**How it showed.** A `--single` node was rebooted on an old copy of its directory. It served the old tree, and took commits.

**Cause.** The only count that could contradict the directory was in memory.

**Fix.** Such a node keeps the count in `/var/tmp` too, and refuses to start on a directory that either contradicts. That copy is [synced with each write](a-power-cut-hides-an-old-directory.md), and is never taken as proof that a directory is new.

For a whole machine no fix is possible. In one history the machine loses power, and starts again. In the other it is copied at that moment, takes more commits, and is put back. It is the same in both, byte for byte, and there is no other node to ask.
To refuse both is to need a person after every reboot, which is the one thing that `--single` is there to spare. A node that is founded without it does just that (`TestALoneNodeNeedsConfirmingAfterEachRebootOnly`), so the choice is the operator's.

**Cost.** A second sync for each, on the system's disk.
