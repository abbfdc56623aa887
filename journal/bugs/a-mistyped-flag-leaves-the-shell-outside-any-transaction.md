# A mistyped flag leaves the shell outside any transaction

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestCommands/failed_begin` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `export MEWS_TXN=$(mews begin -m task)` left the variable empty. The commands after it each ran alone, and a `put` undid another's
commit.

**Cause.** The word that stands in for an ID was printed from inside the command, which a usage error never reaches. Nor did a `retry` that a mount
refused, or `--json`.

**Fix.** It is printed as the process ends, whenever `begin` or `retry` has printed nothing. With `--json` it is the `txn` of an object.
The same goes for a near miss of either name, such as `mews rety`, which the first fix left out.

**Cost.** None.
