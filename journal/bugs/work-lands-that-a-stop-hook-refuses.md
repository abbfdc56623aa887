# Work lands that the user's stop hook refuses

- **Class:** wrong answer
- **Status:** fixed
- **Test:** `TestClaudeLandsOnlyWholeWork` and `TestCodexLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A hook of the user's kept the model going because its work was half done, and that half had landed already. It was so with any hook under Codex, and with those that Claude Code runs inside itself.

**Cause.** The commit waited only for hooks that are processes, and Codex records no verdict until ours has ended.

**Fix.** If the user's settings have such a hook, the stop only checks and verifies, and the commit comes at the exit or the next prompt. To do that for everyone would have given up the repair of a conflict at the commit.

**Cost.** For those users, a conflict between the stop and the exit ends the run with 75, and the conversation must be resumed. Hooks are found by reading the usual settings, plugins and skills, so one that is given in another way is missed.
