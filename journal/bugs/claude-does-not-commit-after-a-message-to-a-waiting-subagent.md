# Claude Code's stop does not commit after a message to a waiting subagent

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestOneLastReportAnswersForAllTheWorkOfASubagentThatWaits` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** The model sent a message to a subagent that was waiting for its own command. Every report came, but the work landed only at the exit or the user's next prompt.

**Cause.** The [fix for second reports](half-lands-before-a-subagents-second-report.md) awaited a last report for each piece of work. Here Claude Code sends one for both.

**Fix.** A second interim report in a row answers for the message. A first does not, since the subagent may have finished before the message came, and then reports twice.

**Cost.** None that is known.

**Limits.** If the command ends while the subagent is answering the message, there may be no second interim report. That cannot be told from a report that is still on its way, so the commit waits as before.
