# A rename lets one patch pass for several that were set aside

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestARenameDoesNotLetOneSwapStandForTwo` and `TestASecondRetryOwesTheAppendsOfBothTries` in `client`
- **Format or protocol:** a change in a kept transaction's journal may have `made`, which an older version ignores

**How it showed.** Two swaps were set aside. The task made one again and renamed the file, in either order. It landed without the other. So it did after a `chmod`, and if the file had been renamed before the retry.

**Cause.** A file that is renamed and patched is staged as its whole content, and any edit of the whole stands for what was set aside.

**Fix.** Such a change carries a count of the patches that it was made from, until the file is really written.
If a second retry sets it aside too, the patches of both tries are owed, though `mews diff` shows only the first.

Patches are counted, and not compared. The one that lost has to be made with other text, and the other's change may call for that in the rest too.
So any two swaps pass for two, just as any write passes for a write: mews sees to it that each change is answered, and cannot judge the answer.

**Cost.** Up to 4 KiB more in the journal for each patch to such a file. If more than that had been appended to it, a shorter append does not count, unless the path is dropped.
