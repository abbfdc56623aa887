# Output that never reached the model clears a conflict

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOnlyWhatReachesTheModelClearsAConflict` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** `mews retry --show` cleared 40 conflicts, of which the agent passed a few on to its model. `mews cat | head` cleared one, and the model then wrote over the lines that it had not seen. A read that was made again counted even if it failed, was cut, or ran in the background.

**Cause.** A conflict was cleared once the bytes had been written, or the call had read anything.

**Fix.** Under an agent, such output is a notice: it ends with a mark, and clears only once the agent's record shows all of it in a result, and then an answer. `mews retry --show` prints pages of 24 KB, and goes on within a diff from where the model has got to. A command that the mount does not carry out, such as `mews mcp`, clears nothing there. It first knew of the agent by a variable, so one that was given only `MEWS_TXN` cleared conflicts as before; now the mount leaves a mark beside its socket (`TestOtherWaysToPrintClearNothing`). A call that is made again counts only if its adapter finds that it succeeded, has no mark of a cut, and is whole in what the model is given.

**Cost.** A large change takes a turn for each page. A test that fails when it is run again no longer stands in for the diff. A binary file that both sides changed needs `mews drop`. The marks of a cut are those of the tested versions.
