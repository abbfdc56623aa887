# An MCP commit lands although a file that was read before `begin` changed while it waited

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatWasReadBeforeBeginIsCheckedAsTheCommitLands` in `internal/access/mcp`
- **Format or protocol:** unchanged

**How it showed.** A client read `api.go`, began, edited `main.go` and committed. The commit waited for an older task's reservation, that task changed `api.go`, and the commit then landed.

**Cause.** What had been read outside the transaction was checked just before the commit was sent, and was no part of it.

**Fix.** Once that check has passed, the transaction itself looks at those files and repeats those searches, so the cluster validates them. The check is then made again, for the time between the two.

**Cost.** Three looks at each watched file or search for a commit, in place of one. A change in that window takes a `retry`.
