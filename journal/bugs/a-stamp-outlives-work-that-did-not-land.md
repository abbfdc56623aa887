# A stamp outlives the work that it stands for, so the next attempt lands without that work

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestProductsAreNoFresherThanTheTree` and `TestAStampLastsAsLongAsItsWork` in `cmd/mews`; `TestWhatLeavesNoTraceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** a layer may have an empty file called `unlanded`, and its index marks what may be a stamp. Nothing needs doing.
- **Known issue:** If a task takes a download, a build's product or a package for a sign that it has changed the tree, as in `test -e deps/lib || { fetch; generate; }`, that sign outlasts work that did not land, and the next task skips the step. Make a stamp with `touch`, or use `--layer none`.

**How it showed.** `make` wrote a committed file and touched an ignored stamp, and the attempt met a conflict. The next attempt found the stamp and
the old file, did nothing, and landed. So did `test -e done || { generate; touch done; }`.

**Cause.** The layer is saved whether or not the work lands. Only the abandoned file looked new afterwards, and not the stamp's sources. That also hid
that a committed product was out of date.

**Fix.** A layer is saved as unlanded, until its mount learns that all its changes are in the tree and none was taken back or set aside. Otherwise the
next mount makes the whole tree look new, in the order of its commits, and unless it carries on with that work, drops what may be a stamp: all that
was written by a command that also changed the tree, an empty file made by a shell or `touch`, and a file written by hand after a change, outside any
ignored directory. A verification that follows undone work goes without those too. An exit with 124, from `timeout`, counts as a kill.

What is left cannot be told. `echo 2 >f; echo text >deps/lib` makes the same requests whether the next task will use `deps/lib`, or take it to mean
that `f` is done. To drop it is to drop all that a task fetches, builds or installs after its first edit, which a second attempt is promised.
Nor does the order help. `test -e deps/lib || { fetch; generate; }` and `test -e deps/lib || fetch; generate` make the same requests in the same order. After a failure
the first needs `deps/lib` gone, and the second is promised that it stays. So no rule closes this while ignored files outlast work that did not land.

That was then tried: after work that did not land, all that it had added to the layer was dropped. It closed the expected failure, but cost more than speed. A second attempt no longer found what the first
had left (`TestTheLocalLayer`), which is promised. And it lost data: a `.env` that the task had edited with `sed -i` was gone, as any new database or clone would be after a mere conflict (`TestProductsAreNoFresherThanTheTree`). So it was not kept.

**Cost.** After a task whose changes did not land, tools that go by times build in full once. A command that changed the tree, as `cargo` does when
it writes its lock file, loses its products, but for packages. Not measured.
