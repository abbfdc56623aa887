# Half of the work lands while the subagent of an older Codex model is thinking

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestSubagentsThatGoOn` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** With `--model gpt-5.5`, a resumed conversation gave more work to a subagent of the earlier run, and stopped. Its own half landed with exit 0.
So it did if the model stopped within half a second of starting a new one.

**Cause.** Those models have other tools for subagents, whose start Codex records in another form. mews knew only the newer.

**Fix.** Both forms are read.

**Cost.** A resumed run reads the records of those subagents too.

**Limits.** A subagent's own subagent counts only from its first hook. Work can land before that only if both models above it have answered and stopped by then.
