# Half the work lands when a model is halted

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestATaskThatIsCutShort`, `TestClaudeLandsOnlyWholeWork` and `TestCodexLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** One of two files landed, with exit 0, when opencode refused itself a permission or had an answer cut; when a person interrupted Codex or opencode and left; when Codex stopped with a subagent at work; and when Claude Code gave up on a subagent, or a forked skill failed.

**Cause.** Two adapters took any exit with 0 for a finished task. That for Claude Code believed any stop, even one that it had just rejected.

**Fix.** Every adapter must now give evidence that the model had finished, and the session lands nothing without it, or if no hook ran. Codex is kept going while a subagent is at work. A subagent that ends without finishing is a warning that the model must hear first. opencode's limit on steps counts as a halt.

**Cost.** An agent whose hooks are off lands nothing, unless it is run with `--harness none`. A failed subagent may cost a turn.
