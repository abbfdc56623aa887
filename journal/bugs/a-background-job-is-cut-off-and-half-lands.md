# A background job is cut off, and part of its work lands with exit 0

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAJobThatIsCutOffRefusesTheCommit` in `cmd/mews`
- **Format or protocol:** `mews run` has `--server PROGRAM`. A command that leaves a server in its own session, as `server &` does, now needs it.

**How it showed.** `(echo 1 >first; sleep 5; echo 2 >second) &` landed only `first`. A busy job was not even waited for if it lacked the run's first ID in its environment.

**Cause.** Leftovers were found by that ID alone, and one that changed nothing for three seconds was taken for a daemon.

**Fix.** A process that is younger than the mount counts if it has the run's `MEWS_ROOT`, a working directory or a descriptor in the mount, or the run's lock, or has changed something there. If it is still in the run's session after three seconds, the commit is refused, the job is named, and the work is kept. One that has left the session and [is a daemon](a-detached-job-is-taken-for-a-daemon.md), or that `--server` names, is cut off and named. Making mews the reaper of orphans would find them all, but it would then have to reap them without taking the exit codes of its own children.

That refused two kinds of honest run at first. The usual watchdog, `(sleep 600; kill $job) &`, leaves its `sleep` behind when it is killed; a `sleep` is now passed over, since whatever waits for it is found too. And with `--follow`, a snapshot that advanced during the three seconds was taken for a change to every staged file. See also [a detached job](a-detached-job-is-taken-for-a-daemon.md).

**Cost.** A run that leaves a server in its session is refused until it is given the flag.
