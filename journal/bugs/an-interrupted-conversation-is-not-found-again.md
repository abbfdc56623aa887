# After Ctrl-C, `--continue` finds no conversation, and nothing says why

- **Class:** other promise
- **Status:** fixed
- **Found by:** the test that cuts tasks short
- **Test:** `TestAProgramThatOutlivesAnInterruptedAgentIsNamed` and `TestATaskThatIsCutShort` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** The test that cuts tasks short gained signals in the middle of a call. Gemini CLI leaves that call's shell running when it is interrupted. mews kept the work and advised resuming, but the next run got another mount point, under which the agent knows no conversation.

**Cause.** A mount point is not reused while a program of an earlier run may still write to it, which is right, and the user was not told of that program.

**Fix.** A run of an agent that fails names what it has left running, and says to stop that before resuming.

**Cost.** None.
