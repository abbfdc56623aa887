# The tree moves under a workflow of Claude Code's

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestTheTreeStandsStillUnderAWorkflow` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The main model started a `Workflow` and stopped to wait for it. mews moved the tree, and cleared a conflict with the main model.
The workflow's next agent then wrote from what the first had read, over another's commit, and the run exited with 0.

**Cause.** A stop lists the workflow among what is running, but not its agents, so those were taken to have ended. Between two agents nothing counted as running at all.

**Fix.** A workflow counts as a subagent from its start until the model is told that it has ended, or a stop no longer lists it. While one is listed, no subagent is taken to have ended.

**Cost.** The model hears no news for as long as a workflow runs.
