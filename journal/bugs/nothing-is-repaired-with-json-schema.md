# With `--json-schema`, nothing is repaired at the stop

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestClaudeLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** After a conflict or a failure of `--verify`, Claude Code printed its result and exited, and the run failed with the wrong reason.

**Cause.** Claude Code exits after the call that gives the result, whatever a stop hook says.

**Fix.** The work is checked and verified before that call, which is denied with the notice. The commit still comes at the stop.

**Cost.** A conflict in the moment between the two ends the run with 75. A verifying command that writes in the tree runs twice.
