# Claude's stop does not commit if a message ends a subagent's wait

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the agents
- **Test:** `TestNoReportIsAwaitedOnceAMessageHasEndedASubagentsWait` in `internal/access/harness`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** In a Claude Code session that stays open, the work does not land at the model's stop if a subagent that was waiting for its own background command has been sent a message, and has then stopped that command and ended. Nothing says so. It lands after the next prompt, or when Claude Code exits.

**How it showed.** A subagent started a server, and made an interim report. The model told it to stop the server. It did, and made one last report. The model stopped, and nothing landed.

**Cause.** mews awaits one report for the subagent's first work, and one for the message. Claude Code sends one for both.

**Not fixed.** To await no report for a message to a subagent that waits was weighed, and not built. Its last report may already be queued when the message is sent, and then two do come.
The first would be taken for the last, and half of the work could land, which is worse than a late commit.
