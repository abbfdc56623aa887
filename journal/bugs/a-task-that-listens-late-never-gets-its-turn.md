# A task that reserves with `mews check --wait` never gets its turn at a hot file

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of commits and reservations
- **Test:** `TestATaskThatHasLostBeforeItListensStillAsksForItsTurn` in `client`
- **Format or protocol:** unchanged

**How it showed.** A task read a file that changed 500 times a minute, started `mews check --wait`, and thought for 5 s. It lost all 68 of its attempts. Under `mews run` the third landed.

**Cause.** A turn begins when a reservation reaches the cluster. The file had always changed before the task listened, so its first check found the conflict, and it stopped before it had sent any.

**Fix.** `check --wait` listens even if it finds a conflict at once. From a task's third attempt, `Doomed` reports what its first check finds only once a node has answered what it was told. The fourth attempt now lands.

**Cost.** That notice comes a fraction of a second later, and at worst after a tenth of the timeout.
