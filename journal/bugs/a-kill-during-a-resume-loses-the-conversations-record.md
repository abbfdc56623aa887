# A kill during a resume leaves the conversation with no record

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestARunThatIsKilledAsItResumesKeepsTheConversation` in `internal/verify/agents`
- **Format or protocol:** unchanged

**How it showed.** `mews run` was killed just after its agent's first hook. The next resume was refused, and the work was in a transaction that nothing named.

**Cause.** The earlier transaction was ended before the record named the new one.

**Fix.** The record is written before the earlier journal goes. That left a moment with the work under two IDs, so the work now moves by a link, as in a retry (`TestWorkThatIsTakenOverHasOneID` in `client`).

**Cost.** One more sync at a resume.
