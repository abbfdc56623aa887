# A single node serves an old copy after a reboot

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestASingleNodeNoticesAnOldDirectoryAfterAReboot` in `internal/node`, where `TestASingleNodeWhoseWholeMachineIsPutBack` is expected to fail
- **Format or protocol:** a node founded with `--single` keeps a small file in `/var/tmp/mews-UID`; install the new `mews.service`, which lets it
- **Known issue:** A cluster of one node cannot tell that its whole machine has been put back from a copy, or that an old directory is started on another machine, and serves the old tree. Take a backup first, or run three nodes.

**How it showed.** A `--single` node was rebooted on an old copy of its directory. It served the old tree, and took commits.

**Cause.** The only count that could contradict the directory was in memory.

**Fix.** Such a node keeps the count in `/var/tmp` too, and refuses to start on a directory that either contradicts. That copy is synced only at the start of a run, so it may lag after a power cut, and is never taken as proof that a directory is new.
For a whole machine no fix is possible: it is, byte for byte, a machine that was switched off at the time of the copy, and there is no other replica to ask.

**Cost.** One unsynced write for each sync, on a single node only. Not measured.
