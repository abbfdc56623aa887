# Half of the work lands before a scheduled prompt, or the next turn of a goal

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a search for other ways in which an agent stops too soon
- **Test:** `TestClaudeStopsWithSomethingStillToCome` and `TestCodexStopsWithSomethingStillToCome` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A model left the rest of a change to a prompt from Claude Code's `CronCreate`, or to the turn with which Codex goes on with an active goal. The first half landed at the stop.
`claude -p` and `codex exec` then exit, so the rest never came.

**Cause.** The tool had told the model that it would be asked again, and nothing told it that its stop is a commit.

**Fix.** Nothing lands before the model has heard that: with the result of `CronCreate`, or at its first stop while a goal that it has set is active. A stop after that is taken at its word.
To wait instead would keep finished work from landing for as long as a reminder is pending, or after the user has cleared the goal, of which no hook tells.
The turns of a goal that the user has set land one by one, like the rounds of a `/loop`.

**Cost.** A turn, for a Codex model that stops with its goal active.
