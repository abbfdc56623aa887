# After a retry, one swap passes for all the swaps and appends that were set aside

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients and connectors
- **Test:** `TestEachPatchThatWasSetAsideMustBeMadeAgain` in `client`, and `TestEachPatchThatWasSetAsideIsOwed` in `internal/verify/history`
- **Format or protocol:** unchanged

**How it showed.** A task made two swaps and an append to a board, and lost one row. It retried, swapped another row, and committed with exit code 0. The second swap and the append had not landed.

**Cause.** A path has one change, so all its patches are set aside together, though the conflict speaks only of the swap. Any later patch counted as that change made again. The history checker had the same rule.

**Fix.** Patches stand for those that were set aside only with as many swaps, and with an append, if there was one, that is not just a part of the old text. The conflict says so. The checker demands the same. To leave the other patches staged would double them for whoever makes all of them again.

**Cost.** A task that wants fewer patches the second time must drop the path first. Patches are counted and not matched, so two new swaps pass for any two, and one append with new text for several.
