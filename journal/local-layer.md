# Ignored files last in a layer that is replaced whole

**The problem.** Ignored files went with the mount, so every attempt and every task paid for `npm ci` and a full build again.
Keeping them brings dangers that a throwaway directory did not have: a file that a crash cut short, a product that is stale but
looks fresh, and an old file that hides, or gets into, the tree.

## How it is stored

| Option | Outcome |
|---|---|
| A real directory that mirrors the paths, changed in place | Lazy and has hard links for nothing. But after a kill nobody knows which files are whole, so all would have to go. Rejected on paper |
| Files that never change, and an index that is replaced by a rename | Chosen. The mount copied files before a write already. Its scratch directory becomes the layer's newest batch by one rename, however many files it holds |

The index is one `gob` value. For 100,000 files it takes 33 ms to read, and 85 ms to count and write (`BenchmarkLargeLayer`, load near 100
on 32 cores; 188 ms before the count stopped putting every name in a map). No file is touched until a program asks for it. An index that
decodes one directory at a time would save most of that, and was not worth its code.

Nothing is synced, since that would cost more than many a task. The index records the boot ID instead, and a restart empties the layer.

**A layer owns its mount point.** The first plan had layers and mount points in two pools. But a virtual environment or a CMake directory
holds absolute paths, and those would have led into whichever transaction had that mount point next.

## Times

A file's time was that of its commit. That is wrong as soon as products outlive a snapshot: a commit made after a task began, but before
it built, is older than the product. So is the file that comes back when an edit is abandoned.

| Option | Outcome |
|---|---|
| Everything looks new in each mount | Safe, and no build is incremental |
| A hash and a time for each file that was looked at | Large after one crawl. And a file with no record must look new, so `make` would remake a committed `configure` because an earlier task had run it but not looked at `configure.ac` |
| The time at which the layer first moved past the file's commit, and a record only for paths edited here | Chosen. It is what a git work tree does. It also covers following and retries in place, with no code of their own |

Python compares sizes and whole seconds, so the first changed file waits until the second of the last one shown has passed. That costs up to
a second, only where a task follows at once on one that left both products and edits. A time in the future would have made `make` complain.

No file's time shows that a name has gone. With `app: $(wildcard *.c)`, `make` found nothing to do after a source had been removed, and `--verify` passed
without building. A git work tree has the same flaw, but it promises nothing. So the layer keeps hashes of the names that programs were shown, and compares them
when a directory is next looked up, at the cost of one listing. If one has gone, all under the directory looks new. To renew only the files beside it
would be cheaper, and would miss `$(shell find src)`. Within a mount that waits until a verification, because harnesses take a new time for an edit.

## When a rule goes

An inherited file that the task could see was at first left out with a warning. Then a task that stopped ignoring a generated file, and found it fresh,
passed its tests and exited with 0, and the tree lacked the file. To commit it could publish an earlier task's `.env`. So the commit is refused.

## Hard links

Links among local files were the need. But a rename or a new rule can carry one name into the tree. To copy the file then would leave the kernel
with two names for one inode until it could be told, and a write in between would miss the tree. To refuse with `EXDEV` fails programs that
call `rename` themselves. So a file may have names on both sides, and is staged at each one that is in the tree.

## Measured

`bench/layer`, with 380 packages and 14,295 files. Other work kept the load near 100 on 32 cores, so trust only the large ratios. Medians, with the range.

| | Disk | Mount |
|---|---|---|
| `npm ci` from npm's cache, which every attempt used to pay | 24 s (11 to 26) | 28 s (24 to 42) |
| A second attempt: `npm install`, which finds all there, and `tsc --version` | 1.4 s (1.1 to 1.5) | 1.7 s (1.7 to 1.8) |
| Reading every file of `node_modules` once | 0.4 s | 12 s (10.5 to 13.6) |
| A run that reads one file of 100,000, with the save | | 296 ms (255 to 357), against 90 ms for an empty layer |

**Reading all of a layer is thirty times slower than on a disk.** Each file costs several requests to a new mount. Reading `/proc` took 22% of the samples, and is now
skipped for local files: 14,000 took 7.2 and 8.0 s, against 8.6 and 10.8 s before, at a load near 120. Most of the rest is the kernel's switching between the two processes.
`npm ci` removes `node_modules` first, so an agent that insists on it gains nothing.

Against the mount from before agents were served, a `go build` with nothing to do in a new mount (`bench/mount noop`, both run at once under load) takes 2.9 s for 2.2 s.

By hand, cargo and `tsc -b` built again after another's earlier commit and after an abandoned edit, and not otherwise. pnpm and ccache made hard links.

## What the tests found

- A search left out directories in which only local files matched.
- `git apply` could not patch an ignored file, wrote through hard links, and had the wrong status for a path beyond a link.
- Under faults, `git apply` once failed and the run still reported success. A request of git's that got no answer did not taint the transaction. It does now.
- One step of the new differential test made a hard link to a committed symbolic link, which is refused on purpose. It now has the guard that the other steps had.
