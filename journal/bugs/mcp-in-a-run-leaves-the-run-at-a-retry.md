# `mews mcp` in a run leaves the run at a retry, and lands half of the task

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAnMCPServerStaysInTheTransactionOfItsRun` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** An agent under `mews run` had the server as a tool. After a retry in place, each call said that the transaction had ended, and to call `begin`.
That began another transaction, whose commit landed a part of the work without `--verify`.

**Cause.** The server joined once, and took the end of that transaction for final. Commands join anew each time, and so are led to the mount's present one.

**Fix.** Before each call, a server whose transaction has ended joins the one that has taken its place in the mount. One that was started in a mounted transaction
never begins another, and lands no change singly.

**Cost.** Once that transaction has ended for good, such a server refuses every call but `outcome`, and must be started again.
