# Kept work never lands if it is resumed with `--no-repair`

- **Class:** other promise
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestKeptWorkLandsWhenItIsResumedWithNoRepair` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** Each run that resumed such a conversation failed with "no model has heard this", and advised resuming it again.

**Cause.** A resumed run warns its model, nothing lands until a warning is heard, and `--no-repair` told the model nothing.

**Fix.** With that flag the model is still told of no conflict, but is given warnings before a turn.

**Cost.** None.
