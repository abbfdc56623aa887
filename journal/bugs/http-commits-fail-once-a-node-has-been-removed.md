# HTTP commits fail once a node has been removed

- **Class:** other promise
- **Status:** fixed
- **Found by:** the recorded check of the promises (seed 1000), before the change that caused it was released
- **Test:** `TestAllThatBeginAnswersMayBePassedOn` in `api`
- **Format or protocol:** `recoveries` is inside `issued`

**How it showed.** After a node was replaced, every commit over HTTP was refused, while the commands' commits landed.

**Cause.** [A fix for exports](an-export-does-not-notice-a-loss-in-only-some-shards.md) added a field to the answer of `Begin`, which JSON leaves out until it is not zero.
Clients pass that answer on to `Commit`, as they are told that they may, and it did not know the field.

**Fix.** The field has moved into `issued`, which is passed on whole.

**Cost.** None.
