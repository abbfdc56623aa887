# An install that is cut off still lasts, if it waits for a child that takes input or the run's command succeeds

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAnInstallThatIsCutOffDoesNotLast` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The next task found one package of two. `mews mount` had been stopped while an install in a terminal waited for a download, or a run's command had called `mews abort` beside the install, or `--verify` had left it running.

**Cause.** [The first fix](an-install-that-a-mounts-end-cuts-off-lasts.md) let off a program that takes input unless that very program had written ignored files. And a run whose command had succeeded did not look for jobs, as if they had all been judged.

**Fix.** Input excuses only a shell at its prompt. Every run looks for jobs at its end. A `mews commit` under `mews mount` keeps the layer if it lands, so [a job that it lets off](a-commit-falls-between-the-files-of-a-job.md) can still leave half an install. Otherwise no agent that stays up could keep a layer.

**Cost.** A task's ignored files are made again if `mews mount` is stopped or aborted with an editor or an agent still in it, or if `--verify` leaves a program that is no server. mews says so, and `--server` spares them. Not measured.
