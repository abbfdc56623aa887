# A job left by one task writes into the next, and undoes another's commit

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAProgramOfAnotherTaskChangesNothing` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task failed, and left a job that had read a file. The next task was mounted at the same path, the job wrote there, and its stale result landed with that task.

**Cause.** Only an inherited lock kept a mount point from being used again, and Python closes what it inherits. A mount served whoever came.

**Fix.** A run records the processes that it leaves, and a mount point is passed over while one of them lives, or any process has it for `MEWS_ROOT`. A run's mount refuses changes to the tree by a process whose environment names another run, unless it descends from this one. A run that is killed records nothing, so later mounts there also refuse a process with no such environment that started between that run and the next, and its children. Ignored files are still open to it, since a build daemon serves many tasks. The fence for `--verify` now holds processes that are older than the mount.

**Cost.** A look at every process's environment when a run begins, and at the younger processes when it ends. Each request that makes, removes or renames something looks up its caller. With all of these changes to the mount, making 2,000 small files took about 5% more CPU time, or 10% if they were ignored: three runs each, on a busy machine, and within its noise.
