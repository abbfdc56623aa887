# Dropping stamps leaves half of an install, and the next task takes it for whole

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestProductsAreNoFresherThanTheTree` in `cmd/mews`; `TestWhatLeavesNoTraceIsNotTakenForFresh` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** After work that did not land, an install that is not inside one ignored directory, or that adds packages to an older one, can lose its empty files and keep the rest. And `--verify` hides the stale files of an ignored directory, but may show the directory. Do not take one file or directory for a sign that the others are there, or use `--layer none`.

**How it showed.** `test -d deps || { mkdir deps; sh fetch.sh; }` filled `deps` and wrote a lock file, in a task that failed. The next task found `deps` empty,
skipped the fetch, and landed an empty manifest. An `__init__.py` that `touch` had made went from an install that was otherwise whole.

**Cause.** [The fix for stamps](a-stamp-outlives-work-that-did-not-land.md) brought this: it dropped them one by one.

**Fix.** The outermost ignored directory that has a stamp goes whole, from the layer, and from a verification that follows undone work. A Python environment loses only its stamps.

Nothing says which files belong together if they share no ignored directory. To hide a whole directory for one stale product would have every edit cost a
verification its configured build directory.

The mount cannot tell either case from its honest twin. `echo 1 > a.o; touch b.o` may be one install, or a download that is promised to last and a stamp that must go.
And a verification looks a directory up in the same way for `test -d build || ...`, which needs it gone, as for `cd build && cmake ..`, which needs it there.

Both were then tried, and each closed its expected failure. To drop all that the work had added [lost settings, and broke the promise to a second attempt](a-stamp-outlives-work-that-did-not-land.md).
To hide an ignored directory for one stale file in it refused ordinary work: after `configure`, a build and an edit, `--verify 'make -C build'` found no directory (`TestVerifyPassesOnASoundTree`). So neither was kept.

**Cost.** After a task that did not land, one stamp costs all of `build` or `target`, even what earlier tasks left there, [unless it holds packages, settings or clones](an-empty-log-deletes-a-clone-and-settings-beside-it.md). Not measured.
