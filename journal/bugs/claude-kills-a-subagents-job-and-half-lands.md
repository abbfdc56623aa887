# Claude Code kills a subagent's job, and half of it lands

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestClaudeStopsWithSomethingStillToCome` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A subagent in the foreground ended while a command of its own was between two files. That may be one in the background, a `Monitor`, or one that had outlasted its timeout.
The main model was told only that the subagent was done, and the first file landed with exit 0.

**Cause.** Claude Code kills such a command at the subagent's last answer, so at the stop there was no process left to ask about.

**Fix.** The subagent's stop still lists the command. Unless only servers are running, nothing lands before the main model has heard that it was killed. That comes with the subagent's result, and takes no turn.

**Cost.** Where a forked skill is the whole prompt, there is no main model to hear it, so the work is kept and does not land.
