# A server in Claude Code's background keeps its work from landing

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestClaudeLeavesAServerInTheBackground` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** The model started a server with `run_in_background` and finished. When Claude Code was ended, mews said that the model had not finished. This came with the rule that work lands only on evidence.

**Cause.** Any stop with something in the background was taken for a wait.

**Fix.** If all that is in the background is commands that [look like servers](a-detached-job-is-taken-for-a-daemon.md) and have not changed the tree, the model has finished, and the work lands at the exit.

**Cost.** A model that is waiting for tests which listen on a port looks the same, if Claude Code alone is then interrupted. A watcher that polls is still taken for a job, and the work is kept.
