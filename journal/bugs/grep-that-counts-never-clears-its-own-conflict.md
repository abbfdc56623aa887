# `mews grep -c` never clears its own conflict

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients and connectors
- **Test:** `TestCommands/ripgrep_flags` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After a retry, the same `mews grep -c`, `-o` or `-m` was run again, as the guide says, and the commit still aborted.

**Cause.** These make the same search as a plain `grep` and print less of it. So that they could not clear that one's conflict, they cleared none.

**Fix.** They clear a conflict if no other command line, `--txn` apart, has made that search. If another has, the plain `grep` or `retry --show` is needed.

**Cost.** None.
