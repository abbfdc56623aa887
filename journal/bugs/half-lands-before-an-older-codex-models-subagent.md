# Half of the work lands while the subagent of an older Codex model is thinking

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestSubagentsThatGoOn` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** With `--model gpt-5.5`, a resumed conversation gave more work to a subagent of the earlier run, and stopped. Its own half landed with exit 0.
So it did if the model stopped within half a second of starting a new one, or, with any model, of a subagent's starting one of its own.

**Cause.** Those models have other tools for subagents, whose start Codex records in another form. mews knew only the newer. A subagent's own subagent counted only from its first hook.

**Fix.** Both forms are read, and a subagent's record is read as soon as it has started another.

**Cost.** A resumed run reads the records of those subagents too.
