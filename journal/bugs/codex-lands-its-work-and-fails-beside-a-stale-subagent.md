# Codex lands its work, and the run fails, beside a subagent that has missed news

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestSubagentsThatGoOn` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** The model gave a subagent more work after the tree had moved, was warned, and stopped again while that one was thinking. All the work landed, but the run exited with 1.
If the subagent had had a call refused before the main model's next event, the work landed with no warning at all.

**Cause.** The [fix for follow-up tasks](half-lands-after-a-codex-follow-up.md) counted such a subagent as at work when the run ended, but not when it committed.

**Fix.** A subagent whose calls are refused can change nothing, and is counted at neither point. The main model is warned once for each of its turns, and must have heard that before the commit.

**Cost.** None that is known.
