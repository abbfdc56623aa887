# A fenced program lands old bytes through `mews put`

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestClaudeLandsOnlyWholeWork` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** A program read a file before a retry, and piped what it had read to `mews put` afterwards. The other agent's change was gone, with exit 0.

**Cause.** Only the mount's requests met the fence, and such commands write to the journal themselves.

**Fix.** A command that stages a change asks the mount whether its process is fenced, once it has opened the transaction. The model is told of a refusal.

**Cost.** One call to the mount for each such command in a run. Not measured.
