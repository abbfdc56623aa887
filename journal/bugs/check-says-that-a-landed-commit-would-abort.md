# `mews check` says that a commit which has landed would abort

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestACheckDoesNotSayThatACommitWhichHasLandedWouldAbort` in `client`
- **Format or protocol:** `/v1/check` may answer `invalid` for a transaction that has committed

**How it showed.** A commit landed, and its reply was lost. `mews check` then named the transaction's own change as a conflict, and exited with 75.

**Cause.** A check compares the snapshot with the present, and did not ask whether a commit had been sent. Two callers left out the transaction's own changes, which still left the later ones of others.

**Fix.** Once a commit has been sent, and until it is known to have aborted, `Check` answers `unknown` in place of any conflicts. A node that finds conflicts up to the present looks at the outcome of the ID that it was given, and refuses the check if that has committed.

**Cost.** A check that finds conflicts makes one more request, and needs the transaction's outcome shard.
