# An append under the old name passes for all the swaps

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestARenameDoesNotLetOneSwapStandForTwo` in `client`
- **Format or protocol:** unchanged

**How it showed.** Two swaps were set aside. The task renamed the file, and appended a line under its old name. It landed with neither swap.

**Cause.** The new file was staged as a whole content with no count of patches, and so passed for a write.

**Fix.** Patches are counted under a name that a rename has left empty too.

**Cost.** None.
