# `--verify` destroys an ignored database or log that it hides

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestVerifyDestroysNoFileThatItHides`, `TestReplacedFilesMakeRoomOldestFirst` and `TestVerifyPassesOnASoundTree` in `cmd/mews`
- **Format or protocol:** each directory under `$MEWS_HOME/run` may have one named `replaced`, which an older version neither reads nor trims.

**How it showed.** An ignored SQLite database was hidden as stale. The verification opened it, which made an empty one, and afterwards only that was left. A log that it appended to lost its earlier lines.

**Cause.** Whatever the command had put under a hidden name was taken for a newer product.

**Fix.** A file that was made by an open for reading and writing, and is still empty, gives way to the old one if that is [an SQLite database](an-empty-product-is-swapped-for-the-stale-one.md). Any other hidden file that does not come back is copied
out of the mount, with SQLite's log if it has one. That goes for every way of replacing it, since `test -e db || cp seed db` would have spared it too. If the command's open
would have kept the content, mews says where the copy is. If the copy cannot be made, the layer stays as the task found it.

The first try put the old file back after any open that would have kept its content, such as an append. A tester showed that this lands wrong answers: the old `.ninja_log`
came back beside new products, and an old list beside a fresh stamp, so the next build did nothing. And `rm -f x; cat a >> x` makes the same requests as `cat a >> x` while `x` is hidden.
To put back all of the old files together was not tried, since it has the same fault wherever the stamp is in the tree or outside the mount.

**Cost.** The next task finds the verification's file, and the old one has to be copied back by hand. Each verification copies the stale products that it makes again, which was not measured.
The copies take the room in `--layer-space` that the layers leave, and the oldest go first. Those of the last hour may exceed it, [if they seem to be data](copies-of-rebuilt-products-fill-the-disk.md). With `--layer none` there are none.
