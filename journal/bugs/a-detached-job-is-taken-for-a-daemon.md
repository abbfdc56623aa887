# A job that has left its session is taken for a daemon, and cut off with exit 0

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAJobThatIsCutOffRefusesTheCommit`, `TestAQuietJobIsNotTakenForAServer` and, expected to fail, `TestAJobThatLooksLikeAServerRefusesTheCommit` in `cmd/mews`
- **Format or protocol:** A daemon now needs `--server PROGRAM` if it has changed a file that is not ignored, or if it neither listens on a socket nor watches the tree.
- **Known issue:** A detached or an agent's job that has changed nothing yet, and is idle while it listens on a socket, watches the tree or waits for a child that does, is taken for a server, and the work lands without it. Wait for such a job.

**How it showed.** `setsid sh -c 'cp f h; sleep 5; cp f i' &` landed `h` alone, with exit 0. After a first fix, `setsid sh -c 'sleep 5; cp f i' &` was still cut off.

**Cause.** Whatever had left the run's session, and changed nothing for three seconds, was taken for a daemon.

**Fix.** A program that has changed the tree, itself or through a child, is a job whatever its session. Any other is a job too, unless it shows a way to be asked for work: it listens on a socket or watches the tree, or is a worker, a wrapper or the pipeline of one that does. That rule is in `internal/access/mount/servers.go`, for a run's end, [a commit beside a job](a-commit-falls-between-the-files-of-a-job.md) and [an agent's stop](a-stop-commits-in-the-middle-of-a-job.md). To wait for input with no timer is no such sign: a download does that too.

Runs that left the daemons of Gradle, sccache, dmypy, Watchman, Redis, ssh-agent and gpg-agent, or `tsc --watch` or Python's `http.server`, all landed with no flag, as root and as an ordinary user. Jobs that paused for six seconds in tmux, screen, Python and Node were all refused.

What remains has no fix. Take a program that listens, and waits with a time limit. In one history it exits at the limit, as Gradle's daemon does, and in the other it first writes a file. They are the same until then. To wait is to wait for hours after each such build, and to refuse both is to refuse those builds.

**Cost.** The flag, for a daemon that only polls or uses datagrams, and for a detached helper that is still waiting after three seconds, as a check for updates may on a slow network. The work is kept. While a run waits for what was left, it looks through `/proc` twenty times a second. Not measured.
