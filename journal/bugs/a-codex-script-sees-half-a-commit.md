# One script of Codex sees half of a commit

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCodexLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A script read two files, another agent committed both in between, and it printed one old and one new.

**Cause.** The tree could move after each of the script's inner calls, and no event marks the last of those.

**Fix.** The tree stays still during a script unless that plainly makes one call: it names one tool, and has no loop or function. The news then comes with the first call of the model's next answer, or at the stop.

**Cost.** After such a script the model hears of a change one turn later.
