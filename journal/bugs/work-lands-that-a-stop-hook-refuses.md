# Work lands that the user's stop hook refuses

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestClaudeLandsOnlyWholeWork`, `TestCodexLandsOnlyWholeWork` and `TestStopHooksThatAreNotInTheSettings`, whose case `where-mews-does-not-look` is expected to fail, in `internal/verify/agents`
- **Format or protocol:** unchanged
- **Known issue:** Work can land although a Claude Code `Stop` hook of the type `http`, `agent` or `prompt` refuses it, if that hook is defined in an unusual place, such as a file deep in a plugin. Put it in your settings, or use `--verify`.

**How it showed.** A hook of the user's kept the model going because its work was half done, and that half had landed already. It was so with any hook under Codex, and with those that Claude Code runs inside itself.

**Cause.** The commit waited only for hooks that are processes, and Codex records no verdict until ours has ended.

**Fix.** If the user's settings have such a hook, the stop only checks and verifies, and the commit comes at the exit or the next prompt. To do that for everyone would have given up the repair of a conflict at the commit.

**Cost.** For those users, a conflict between the stop and the exit ends the run with 75, and the conversation must be resumed. Claude Code tells no hook of the others, so they are found by reading: the settings, plugins, skills, commands and agents in their usual places, and what an SDK sends to the standard input, which mews keeps for that. One that is defined anywhere else is missed.
