# git in an inherited clone acts on the task's own tree

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** The second task to run `[ -d deps/lib ] || git clone URL deps/lib; git -C deps/lib reset --hard` lost its own edits, and exited
with 0.

**Cause.** The layer kept a clone's files and dropped its `.git`, so git found the run's repository above it.

**Fix.** A `.git` in a local directory lasts: it is trusted no more than the programs in `node_modules` are. One in a directory of the tree is still
dropped, and now takes the local files under that directory with it. To drop all of a `build` that holds a clone would have cost every CMake project
with fetched content a full build in each task.

**Cost.** Layers hold the objects of clones. A layer that an older mews saved may still have half a clone, until `--clean` or a restart of the
machine.
