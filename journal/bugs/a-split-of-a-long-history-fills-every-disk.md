# The split of a shard with a long history fills every disk

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the limits
- **Test:** `TestASplitWaitsUntilWhatItWritesFitsOnTheDisk` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A narrow token made 50,000 empty appends to a file with a path of 4 KB, which was its shard's only key and so could not be split off. Then it made a file that sorted before it, and the shard was split.
Three disks of 640 MiB went from 312 MiB free to none, and no node started again.

**Cause.** A split writes the new shard's part of the change index again, in the one batch that applies it. Nothing bounded that, and every replica had to apply it.

**Fix.** The leader measures that part first. It puts the split off if that is over 256 MiB, or over a quarter of what any voter has free; 2 MiB always passes. The index shrinks with the retention time, and the shard is split then.

**Cost.** One more scan of the change index for each split, and one each second while a split is put off. Such a shard stays large until then, and is moved only for a repair or a drain.
The bound is for each split, and does not count what lands between the scan and the split, so several large ones at once can still take more than one would.
