# After `begin`, MCP lands half of the calls that come 30 ms apart

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAFailureIsNotAnsweredWhileCallsAreStillArriving` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A host sent three edits and a `commit`, 30 ms apart, and waited for no answer. The first edit failed, and the other two landed.

**Cause.** The answer to a failed change was held for 50 ms in all. Any call that came after that counted as having heard of the failure.

**Fix.** It is held until no call has come for 50 ms, for up to a second, as a change outside a transaction is.

**Cost.** A failure may be answered up to a second later.
