# An interrupted agent's work is discarded

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWorkIsKept` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** After Ctrl-C, a rate limit or any other failure of a coding agent, what it had written was gone, and nothing said so. The docs said that it was kept.

**Cause.** `mews run` treated a coding agent like a script, whose failure is a verdict on its work.

**Fix.** If an agent has staged anything, its transaction stays however it ends. The run names it, and says how to see, land or discard it.

**Cost.** A failed run leaves a journal under `$MEWS_HOME/txn` until it is resumed, committed or aborted.
