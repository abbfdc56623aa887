# A job that has left its session is taken for a daemon, and cut off with exit 0

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestAJobThatIsCutOffRefusesTheCommit` and, expected to fail, `TestAQuietJobIsNotTakenForAServer` in `cmd/mews`
- **Format or protocol:** A daemon that has changed a file which is not ignored, as a build server that formats sources does, now needs `--server PROGRAM`.
- **Known issue:** A job that has left its session, as with `setsid`, and has changed nothing three seconds after the command's end, is taken for a daemon: `mews run` names it, and commits without it. Wait for such a job.

**How it showed.** `setsid sh -c 'cp f h; sleep 5; cp f i' &` landed `h` alone, with exit 0.

**Cause.** Whatever had left the run's session, and changed nothing for three seconds, was taken for a daemon.

**Fix.** Every mount now notes which programs have changed the tree, and which started those, as it did for an agent's calls. One that is still running is a job, whatever its session. What remains has no fix: a detached process that has yet to change anything differs from a compiler's daemon only in what it will do later. To wait for both is to wait for ever, and to refuse both is to refuse every build that leaves a daemon.

**Cost.** The flag, for such daemons. A look at `/proc` whenever another thread than the last changes the tree; ignored files cost nothing. Not measured.
