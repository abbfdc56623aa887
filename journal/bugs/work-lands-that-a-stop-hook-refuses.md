# Work lands that the user's stop hook refuses

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestClaudeLandsOnlyWholeWork`, `TestCodexLandsOnlyWholeWork` and `TestStopHooksThatAreNotInTheSettings` in `internal/verify/agents`; `TestCodexsStopHooksAreFoundAboveItsDirectoryAndInAPlugin` in `internal/access/harness`
- **Format or protocol:** unchanged

**How it showed.** A hook of the user's kept the model going because its work was half done, and that half had landed already. It was so with any hook under Codex, and with those that Claude Code runs inside itself.

**Cause.** The commit waited only for hooks that are processes, and Codex records no verdict until ours has ended.

**Fix.** If the user has such a hook, the stop only checks and verifies, and the commit comes at the exit or the next prompt. To do that for everyone would have given up the repair of a conflict at the commit.

The first try found Claude Code's hooks by reading its settings, plugins, skills, agents and standard input, and missed one deep in a plugin. That is deleted. Claude Code's debug log says how many hooks it has started for a stop, and names each process that ends, so mews commits at the stop only if the log shows that ours is the last. With no such line, it waits for the exit. Codex's are still found by reading, now also above the starting directory and through a plugin's manifest.

**Cost.** For those users, a stop takes five seconds longer under Claude Code, and a conflict between the stop and the exit ends the run with 75, so that the conversation must be resumed. Claude Code runs with `--debug-file`, which at a terminal it mentions; the log is a few kilobytes a turn, is private, and goes with the run. A user who gives a `--debug` flag is treated as having such a hook.
