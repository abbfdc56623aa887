# A Codex script is cut off, and half of it lands

- **Class:** lost data
- **Status:** fixed
- **Found by:** a search for other ways in which an agent stops too soon
- **Test:** `TestCodexStopsWithSomethingStillToCome` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A script outlived its `exec` call, and the model, or a subagent, stopped without waiting for it. What it had written so far landed with exit 0, and Codex's exit ended it.

**Cause.** A stop asks only about processes, and a script runs inside Codex.

**Fix.** The first stop at which a script has not been seen to end is refused, names it, and leaves the tree as it is. As with a process, the model is asked once. The main model is warned of a subagent's script.

**Cost.** A turn, for a model that has not waited for a script to its end.
