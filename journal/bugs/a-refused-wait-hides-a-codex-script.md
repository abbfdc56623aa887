# A `wait` that Codex refuses hides a running script

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestCodexStopsWithSomethingStillToCome` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** Codex could not parse the arguments of a `wait`, and the model then stopped. It was not asked about its script, and half of the work landed with exit 0.

**Cause.** Any result of a `wait` but "Script running" was taken for the script's end.

**Fix.** Only a result that begins with the script's status says anything of it.

**Cost.** A turn, for a model that stops after such an error.
