# A stamp outlives the work that it stands for, so the next attempt lands without that work

- **Class:** wrong answer
- **Status:** partly fixed
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`; `TestAProductThatHasNoSourceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** a layer may have an empty file called `unlanded`. Nothing needs doing.
- **Known issue:** An ignored file that says by merely being there that something was done to the tree, as in `test -e done || generate`, outlasts a task that did not land, and the next one skips that step. Let such a stamp go by times, as make's do, or use `--layer none`.

**How it showed.** `make` wrote a committed file and touched an ignored stamp, and the attempt met a conflict. The next attempt found the stamp and
the old file, did nothing, and landed.

**Cause.** The layer is saved whether or not the work lands. Only the abandoned file looked new afterwards, and not the stamp's sources. That also hid
that a committed product was out of date.

**Fix.** A layer is saved as unlanded, until its mount learns that all its changes are in the tree and none was taken back or set aside. Otherwise the
next mount makes the whole tree look new, in the order of its commits. An exit with 124, from `timeout`, counts as a kill. A file that is saved as
edited is no older than the edit. To drop what an unlanded task wrote would close the rest, but a second attempt is promised its `node_modules`.

**Cost.** After a task whose changes did not land, tools that go by times build in full once.
