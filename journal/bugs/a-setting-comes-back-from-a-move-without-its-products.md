# A setting comes back from a move that does not land, without the products that were made with it

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of a fix
- **Test:** `TestASettingDoesNotComeBackFromAMoveWithoutItsProducts` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task moves a directory, changes one of its ignored files and does not land, the next task has that directory's `.env` files and databases, but not its products. A step such as `test -e .env || setup` is then skipped. Test for the product itself, or give the next task `--clean` once you have saved those files.

**How it showed.** After such a task, the next skipped its setup, and committed an empty result.

**Cause.** It comes of [the fix for moves that do not land](a-move-that-does-not-land-loses-ignored-files.md). Before that, all those files were lost, and the setup ran again.

**Tried.** To bring back the products too [revives old stamps](an-old-stamp-comes-back-from-a-move-that-does-not-land.md), and to bring back only the unchanged ones leaves [half a directory](half-an-ignored-directory-comes-back-from-a-move.md).
To bring back nothing is the old bug, which loses secrets and rows that cannot be made again. We judged that worse.
