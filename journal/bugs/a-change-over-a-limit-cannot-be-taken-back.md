# A change that is over a limit cannot be taken back

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestScripts/drop` in `client`
- **Format or protocol:** unchanged

**How it showed.** `mews rm -r` of a directory of 100,002 files was staged. From then on `commit`, `check` and `retry` said `too-large`, and `drop`
refused, so the rest of the work could never land.

**Cause.** Only the cluster counts what is under a directory, and `drop` took back only conflicts and patches.

**Fix.** `drop` takes back the removal or the rename of a directory, and the error says so. Edits under the new name return to the old one. It refuses
if that would throw away written content. Counting before staging was passed over: it would miss two directories that are too large only together, and
one that grows.

**Cost.** None.
