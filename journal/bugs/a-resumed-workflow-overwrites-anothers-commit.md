# A resumed workflow of Claude Code's overwrites another's commit

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAWorkflowIsNotResumedAfterNews` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A workflow's first agent read a file, another task changed that, and the script failed. The main model heard the change, and started the script again with
`resumeFromRunId`, as Claude Code advises. The next agent was given the first one's saved result, and wrote it over the other's commit. The run exited with 0.

**Cause.** A workflow was known only by its task's ID, which is new at each launch.

**Fix.** Its run's ID is noted as a subagent's is. A launch that resumes a run is refused if that subagent would be, and the model is told to start afresh.

**Cost.** After a conflict or a commit, the agents that had finished run again, even if what they read has not changed.
