# A run of Codex lands its work and then fails, if the model has left its goal active

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestTheTurnOfAGoalCountsOnceTheModelAnswers` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** A model set a goal, was [told that its stop is a commit](half-lands-before-a-scheduled-prompt-or-a-goals-next-turn.md), and stopped again. All of its work landed.
The run then exited with 1, said that nothing was committed, and kept an empty transaction.

**Cause.** `codex exec` starts the goal's next turn as it exits, and interrupts that at once. mews took it for a turn that was cut short.

**Fix.** Such a turn counts only once the model answers in it, or it ends in an error, provided that the turn before had finished and no hook has run since its stop.
The test reads a record, and does not run Codex, since whether that turn reaches the model is a race. By hand, with Codex itself, 6 runs of 6 failed before, and none of 8 after.

**Cost.** None. An exit with 0 says that the work has landed, and not that the goal was reached.
