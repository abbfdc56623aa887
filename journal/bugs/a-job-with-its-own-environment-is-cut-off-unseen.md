# A job with its own environment and directory is cut off unseen

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestAJobThatIsCutOffRefusesTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Python started `cp new a; sleep 2; cp new b` with `env=` and `cwd=`, and exited. The run landed the first file alone, with exit 0.

**Cause.** A program was known as the run's only by its environment, directory or descriptors, or by a change that it had made itself. Its child had made this one.

**Fix.** `mews run` marks itself in a way that [every descendant inherits](a-fenced-job-lands-old-bytes-through-an-orphan.md). Any other program counts once a child of it has changed the tree.

**Cost.** `ulimit -x` shows a large number under `mews run`.
