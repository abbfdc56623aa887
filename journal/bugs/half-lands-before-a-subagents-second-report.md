# Half of the work lands before Claude Code's model has had a subagent's second report

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestASubagentMayHaveASecondReportToCome` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** As [with a first report](half-lands-while-a-report-is-on-its-way-to-claude.md), if the subagent had stopped once to wait for a command of its own,
or had been given more work while its first report was still queued.

**Cause.** Any report with a status was taken for the last of that task.

**Fix.** A report that Claude Code calls interim ends nothing, and any other answers for one piece of work.

**Cost.** If the second report never comes, the commit waits for the exit or the user's next prompt.
