# A task that moves a directory, and does not land, loses the ignored files in it

- **Class:** lost data
- **Status:** open
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task moves a directory of the tree and does not land, the next task finds that directory without its ignored files, such as `.env` or a database. There is no warning, and no copy.

**How it showed.** After `mv app web; exit 1`, the next task's `app` had lost `.env`, `dev.db` and `node_modules`.

**Cause.** The layer is saved by the paths that the task's work has, whether or not that lands. What stayed ignored is under `web`, which the tree lacks.
What no rule matched at its new path was staged, and went with the transaction.
