# A model is not told of a write that was refused

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestClaudeLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A retry fenced a background loop between two files. The loop exited with 0, the notice was about another file, and half the change landed.

**Cause.** A refused write was reported only to its program, and on the standard error of `mews run`.

**Fix.** The mount keeps each write that it refuses for a fence or a conflict. The next notice names it, and nothing lands until that has been heard.

**Cost.** A turn, if the refusal comes after the model's last call.
