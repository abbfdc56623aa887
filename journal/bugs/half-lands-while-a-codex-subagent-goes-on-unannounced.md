# Half of the work lands while a Codex subagent goes on unannounced

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestSubagentsThatGoOn` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** The main model stopped while a subagent was thinking, and its half landed with exit 0. Either a `SubagentStop` hook of the user's had kept that subagent going,
or it was a subagent's subagent from an earlier run, and had been given more work.

**Cause.** Codex has no event for either. mews looked only for a new turn, and only in the records of subagents that the main conversation had started.

**Fix.** A hook's objection in a subagent's record counts as more work, and the subagents of an earlier run are followed to any depth.
While the user's hook is still deciding, the subagent counts as finished, as it has said that it is.

**Cost.** A resumed run reads the records of those subagents too.
