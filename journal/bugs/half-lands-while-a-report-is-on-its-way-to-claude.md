# Half of the work lands while a report is on its way to Claude Code's model

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a search for other ways in which an agent stops too soon
- **Test:** `TestClaudeStopsWithSomethingStillToCome` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A model made half of a change, started a command or a subagent in the background, and stopped to wait for it. If that had ended while the model was answering,
the half was committed, and only then was the model woken to do the rest.

**Cause.** A stop lists the tasks that are running, and not those whose report is still queued.

**Fix.** mews follows each task from the call that starts it to the prompt that reports its end, or to `TaskStop`. While one is unreported, a stop only checks and verifies,
as it does beside a hook that cannot be awaited. The commit follows at a later stop, the exit, or the user's next prompt, and never at a report. So a report that never comes only delays it.

**Cost.** `--verify` may run once more.
