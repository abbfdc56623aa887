# A job that has inherited its input, or logs through a child, is taken for a server

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAQuietJobIsNotTakenForAServer` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** In a run whose input was a pipe, a task started a job and called `mews commit`. One file landed without the other, with exit 0. So it did beside a detached script that began with `exec > >(tee log)`.

**Cause.** [The rule for jobs](a-detached-job-is-taken-for-a-daemon.md) let off any program that had a pipe for its input, whoever that was meant for. And it let the script off because it had a child, and the child because it read from the script.

**Fix.** An input says nothing if the committer, or a program that has started it, has the same. A child that reads its parent's output is not one that the parent waits for. A job with an input of its own [is still let off](a-commit-falls-between-the-files-of-a-job.md).

**Cost.** A helper that shares the committer's input, and does not listen, needs `--server`. The work is kept.
