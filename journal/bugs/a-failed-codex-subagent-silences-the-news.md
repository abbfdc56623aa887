# After a Codex subagent fails, the model hears no more news

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCodexLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A subagent's request failed. The main conversation was told of no conflict from then on, and the run ended with 75.

**Cause.** Codex sends no event for such an end, so the subagent counted as running for ever.

**Fix.** Each event of the main conversation looks in the rollouts of the subagents that are at work, and ends those whose turn has failed or been interrupted.

**Cost.** Not measured.
