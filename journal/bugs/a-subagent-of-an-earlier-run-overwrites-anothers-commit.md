# A subagent of an earlier run overwrites another's commit

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the agents
- **Test:** `TestSubagentsThatGoOn` in `internal/verify/agents`
- **Format or protocol:** a conversation's record has a list of its subagents beside it. One that an older mews made has none, so its subagents pass for new

**How it showed.** A subagent read a file, the run ended, and another changed that file. The conversation was resumed, heard of the change, and gave the same subagent more work.
That wrote the file from memory, and the other's line was gone, with exit 0. Claude Code, Codex and opencode all showed it.

**Cause.** Only the process of the first run knew when each subagent had begun, so in the second it passed for a new one.

**Fix.** Each subagent is listed beside the record at its first call. It may go on in a later run only if there has been no retry since it began,
and the resumed conversation has met no conflict. Otherwise its calls are refused, as within one run, and the model is told to use a new one.
At first that counted a conflict over what only `--verify` had read, of which no model is told, so most subagents were refused under that flag. Now it does not.

**Cost.** One synced write for each subagent, and two for each run that has any. After a crash, or a conflict over a file that it never read, a subagent is refused though it could have gone on.
