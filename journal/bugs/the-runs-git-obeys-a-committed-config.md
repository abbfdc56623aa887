# The run's `git` obeys a committed `config` if its environment has been trimmed

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestNoCommitTurnsGitAgainstOthers` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Under `env -i PATH=$PATH`, `git status` in a committed directory that looked like a repository ran its `core.fsmonitor`.

**Cause.** The only guard was three variables in the environment.

**Fix.** The run's `git` passes `-c safe.bareRepository=explicit` to the real one, unless the environment has that setting. A program that trims its
environment and runs the real git by its full path still gets past both.

**Cost.** None that was measured.
