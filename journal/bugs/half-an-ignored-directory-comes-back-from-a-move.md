# Half an ignored directory comes back from a move that does not land

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` in `cmd/mews`, in its cases of one part and of a database
- **Format or protocol:** unchanged

**How it showed.** After `mv app web; sed -i ... web/build/b.txt; exit 1`, the next task found `app/build/done` without `b.txt`, and committed half a bundle. An ignored database came back without its log.

**Cause.** The first fix for [old stamps](an-old-stamp-comes-back-from-a-move-that-does-not-land.md) left out single files.

**Fix.** All comes back or nothing does, but for unchanged settings, and unchanged databases with their logs. Those [can still pass for stamps](a-setting-comes-back-from-a-move-without-its-products.md).

**Failed try.** To leave out only the ignored directory that had changed brought back the stamp beside it, and the next task committed an empty bundle. A tester of that fix found it.

**Cost.** One changed file costs all the products and packages that the task moved, as it did before the fix for moves.
