# A task that reserves with `mews check --wait` never gets its turn at a hot file

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of commits and reservations
- **Test:** `TestATaskThatHasLostBeforeItListensStillAsksForItsTurn` in `client`, and `TestATaskThatListensLateGetsATurnBeforeTheFileIsHot` in `internal/service/notice`
- **Format or protocol:** unchanged

**How it showed.** A task read a file that changed 500 times a minute, started `mews check --wait`, and thought for 5 s. It lost all 68 of its attempts. Under `mews run` the third landed.

**Cause.** A turn begins when a reservation reaches the cluster. The file had always changed before the task listened, so its first check found the conflict, and it stopped before it had sent any.

**Fix.** `check --wait` listens even if it finds a conflict at once. From a task's third attempt, `Doomed` reports what its first check finds only once a node has answered what it was told. The fourth attempt now lands.
That alone held only once the file counted as hot. Beside a writer that had just begun, at eight commits a second, a busy machine lost 9 to over 12 attempts in the first four seconds.
So a task that has lost three times now also gets a turn at a file that has changed three times in about a minute, and its fifth attempt is protected.

**Cost.** That notice comes a fraction of a second later, and at worst after a tenth of the timeout. A writer of such a file may wait for up to 10 s in a minute for a task that has
since gone away, as at a hot file. Those turns [are counted apart](busy-files-use-up-a-tasks-turns.md).
