# The mount learns what a program relies on from the kernel's requests

**The problem.** An agent's tools know nothing of transactions, so their reads must be inferred. Too few is a wrong answer,
and too many is a needless abort. Each request also costs a round trip through the kernel, and a build makes thousands.

## Choices

- **The kernel may cache whatever has been recorded, and for good.** A snapshot moves only if all that was read is unchanged, so
  those caches stay true. Only another process in the same transaction makes the mount invalidate them.
- **No READDIRPLUS.** It would hand out attributes, and so make every listing a read of every file. Instead, a few lookups in
  one directory fetch its entries in one request, and each is recorded only when it is asked for.
- **A name's first lookup is not cached.** It may be for a shell's `>>`, which [is no read](mount-relies.md), and is then withdrawn. That costs a second lookup of most files.
- **A file is staged when it is closed**, in the transaction's journal, which is synced only at `fsync` and commit.
- **A run takes the lowest free directory**, and not a new one, because Go's build cache goes by path. That directory now comes with [a layer](local-layer.md).
- **The cache has no index and no locks.** A file is checked against its hash when it is read. Each process trims by chance,
  on average once for every twentieth of the room, so the bound is not exact.

## Measured

`bench/mount` builds this project, vendored, on the disk and in a new mount, against three nodes on the same 32-core machine.
The aim is at most 1.5 times the disk, and 150 ms for `mews run -- true`. Rows marked * were timed by hand, on 2,991 files
and not 3,819, while other work kept the load near 10. "Before" is before the two savings below.

| | Disk | Mount | Ratio |
|---|---|---|---|
| Full compile, standard library included; before; one run* | 33.3 s | 36.4 s | 1.09 |
| `go build ./...` with nothing to compile; before* | 4.5, 4.3, 4.3 s | 6.9, 6.9, 8.3 s | 1.6 |
| One program that is up to date; before; median of 11 | 373 ms (347 to 394) | 1,449 ms (1,403 to 1,509) | 3.9 |
| The same, a second time in one mount; before | 377 ms (360 to 399) | 639 ms (626 to 684) | 1.7 |

The finished mount, on idle 8-core virtual machines, with 3,824 files. Each cell is a median, with the range.

| `bench/mount` | Disk | Mount | Ratio |
|---|---|---|---|
| `full`, 3 rounds | 39.8 s (38.5 to 40.4) | 41.2 s (36.6 to 41.6) | 1.03 |
| `full`, on a second machine | 39.2 s (38.5 to 46.7) | 39.8 s (39.4 to 43.2) | 1.02 |
| `edit`, 3 rounds | 15.1 s (14.1 to 15.3) | 16.4 s (15.9 to 16.5) | 1.09 |
| `noop`, 11 rounds | 219 ms (190 to 243) | 1,029 ms (935 to 1,055) | 4.7 |
| `noop-again`, 11 rounds | 232 ms (196 to 259) | 464 ms (389 to 513) | 2.0 |
| `true-small` and `true-large`, 51 runs | | 19 ms (16 to 27) and 20 ms (17 to 30) | |

**So a build that compiles meets the aim, and one with nothing to do misses it.**

`mews run -- true` took 30 ms (26 to 39, in 51 runs) on an empty tree and an idle machine. With the load near 90 it took 244 ms
(143 to 333) there, and 182 ms (128 to 437) beside 200,000 files. It reads nothing, so the size of the tree should not matter.

## Where the second goes

A build with nothing to do still opens each source file, most of them twice. In a profile, about a third of the mount's time was
in its handlers, and most of the rest in the kernel and in waking threads. So what counts is the number of requests.

| Option | Outcome |
|---|---|
| Hand the kernel a small file's content when it is first opened | Kept. Reads fell from 2,418 to 96. A read makes the kernel ask for attributes again: in the second build those fell from 2,475 to 448 |
| Let the kernel cache a name's absence, from its second lookup | Kept. Lookups fell from 5,830 to 5,377, and in the second build from 1,170 to 628 |
| Let it cache listings | Written, and taken out. From reading the protocol, a slow reader of an old listing could finish the cached copy of a new one |
| Fewer threads in the mount | 1.23, 1.23, 1.07 and 1.18 s with 2, 4, 8 and 32: within the noise |
| No open and release requests at all | Not tried. They are 8,000 of those left, but the open is how an append is told from a read |

In all, requests fell from 22,259 to 19,482, and in the second build from 14,573 to 12,004. The time fell less: with the load
near 75, from a median of 7.7 s to 7.2 s, against 1.9 s on the disk, in five runs each.

## What the POSIX suite found

- An open that raced with a rename over its file failed with `ESTALE`. Content now stays until the kernel forgets the file.
- Every rename dropped all the ignore rules, which were then read from the cluster again.
- `fallocate` with `KEEP_SIZE` was refused.

Four of its 32 tests are left out. `TestPosix` gives the reason for each.
