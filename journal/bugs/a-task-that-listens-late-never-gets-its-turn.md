# A task that reserves with `mews check --wait` never gets its turn at a hot file

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of commits and reservations
- **Test:** `TestATaskThatHasLostBeforeItListensStillAsksForItsTurn` and, expected to fail, `TestATaskThatListensLateGetsATurnBeforeTheFileIsHot` in `client`
- **Format or protocol:** unchanged
- **Known issue:** A task that starts `mews check --wait` only after its reads loses every attempt in which a file has changed in between, until that file has changed 30 times and so counts as hot. On a busy machine that can take a dozen quick attempts. Start listening before you read, as `mews run` and `Transact` do.

**How it showed.** A task read a file that changed 500 times a minute, started `mews check --wait`, and thought for 5 s. It lost all 68 of its attempts. Under `mews run` the third landed.

**Cause.** A turn begins when a reservation reaches the cluster. The file had always changed before the task listened, so its first check found the conflict, and it stopped before it had sent any.

**Fix.** `check --wait` listens even if it finds a conflict at once. From a task's third attempt, `Doomed` reports what its first check finds only once a node has answered what it was told. The fourth attempt now lands.
That holds only once the file counts as hot. Beside a writer that had just begun, at eight commits a second, a busy machine lost 9 to over 12 attempts in the first four seconds. A turn at any file that a firm holder has just lost over has not been tried.

**Cost.** That notice comes a fraction of a second later, and at worst after a tenth of the timeout.
