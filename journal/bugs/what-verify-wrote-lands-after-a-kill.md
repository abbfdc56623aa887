# What `--verify` wrote lands after a kill

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestToolsInAMount/crash` in `cmd/mews`
- **Format or protocol:** an open transaction's file gains two kinds of entry, which an older mews ignores

**How it showed.** mews was killed while `--verify` ran. `mews commit` of the kept work then landed all that the command had written or removed so far, even over the task's own edits.

**Cause.** The point to which a verification is taken back was only in the mount's memory, but its writes were in the transaction's file.

**Fix.** That point is in the file too. Whoever next uses the transaction, and finds no mount, takes back what came after it. A commit that has been sent stays as it is, until it is known to have aborted.

**Cost.** Two entries in the file for each verification.
