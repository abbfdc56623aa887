# Half of the work lands after Codex gives a subagent a follow-up task

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestCodexStopsWithSomethingStillToCome` in `internal/verify/agents`, and `TestASubagentThatBeganOnAnotherDayIsFound` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** The model gave a finished subagent more work with `followup_task`, and stopped before that one had made a call. Its own half landed with exit 0, and the subagent's never came.

**Cause.** Codex sends no event at the start of such a turn, so the subagent counted as running only from its first call.

**Fix.** Each event of the main conversation looks in the rollouts of the subagents that have ended, those of a resumed conversation and of other days too, and counts one that has begun another turn.
If the tree has moved since that one last read it, its calls will be refused, and the main model is told so.

**Cost.** Each such event opens one more file for each subagent that there has been. Not measured.

**Limits.** Codex records the new turn some milliseconds after the call returns, so this relies on the model's next answer taking longer than that. Nobody has made a stop fall in that gap.
