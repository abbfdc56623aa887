# Half an ignored directory comes back from a move that does not land

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`, in its cases of a directory and a database
- **Format or protocol:** unchanged

**How it showed.** After `mv app web; sed -i ... web/build/b.txt; exit 1`, the next task found `app/build/done` without `b.txt`, and committed half a bundle. An ignored database came back without its log.

**Cause.** The first fix for [old stamps](an-old-stamp-comes-back-from-a-move-that-does-not-land.md) left out single files.

**Fix.** An ignored directory comes back whole or not at all, and so does an ignored database with its logs.

**Cost.** One changed file costs its whole directory, such as `node_modules` for a cache in it, or an ignored clone for the index that `git status` rewrites.
