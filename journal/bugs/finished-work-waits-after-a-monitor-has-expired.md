# Finished work waits after a monitor has expired

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the fix for [a report that is on its way](half-lands-while-a-report-is-on-its-way-to-claude.md), which caused it
- **Test:** `TestAMonitorThatHasExpiredHasBeenReported` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** Once a `Monitor` of Claude Code's had expired, the model's finished work did not land at its stop, but only at the user's next prompt or the exit.

**Cause.** mews took only a report with a status for a task's end. An expiry comes as an ordinary event, with none.

**Fix.** An event which says that the monitor has expired, timed out or been stopped is its end too. Only the first was seen from the real CLI.

**Cost.** None. A monitor whose command prints those words is still listed as running at each stop.
