# A repeated commit names no path once a swap's text has come back

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestARepeatNamesALostSwapWhoseTextHasComeBack` in `client`, where `TestARepeatNamesASwapThatWasLostAfterManyChanges` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If the reply to a commit that lost a swap goes missing, and the text has since come back, a repeat of the commit names no path if 100 other changes to the file came first. The outcome is right: retry it.

**How it showed.** Bob claimed a row by a swap, Ann got there first, and Bob's reply was lost. Ann gave the row back. When Bob committed again he was told of a conflict, with no path.

**Cause.** The outcome record keeps only the reason. A repeat finds the paths by validating again, and by then the swap applied.

**Fix.** If that finds nothing, the node tries the swaps after each change to their files since the snapshot, and names those that first did not apply.

**What remains.** It looks through 100 changes at most. Each step reads all the later ones, so with no bound the repeat could time out on a hot file, and its client would not learn the outcome at all.

**Cost.** Two more calls for each of those changes, only for such a repeat.
