# A backup that outlasts its snapshot

A first backup of 300 GB can take longer than the 30 minutes for which a snapshot is kept, and nothing can pin
one: collection goes by age. Yet a backup must be of exactly one snapshot.

## The choice

A backup lists entries without their content, and fetches only the hashes that its directory lacks. When the
snapshot expires, it drops the listing, takes a new snapshot and lists again from the start. The same test makes
it incremental, and lets it resume after a crash. It converges as long as one listing, and what has changed since
the last, fit in the retention time. After five passes in a row that get no further, it says so and stops.

The other way is to copy a blurred tree, and then replay the log over it. It was not built. It needs a listing that
can be edited, and a second mechanism for increments, since the log too is gone after 30 minutes.

## What it costs

100,000 files and 277 MiB, of slices of Go source, on three local nodes. Each ran once, on a shared machine of 32
cores at a load of about 120, so the times are only rough.

| | Time | Client's CPU | Peak memory | Fetched | Written |
|---|---|---|---|---|---|
| `import`, for comparison | 56 s | 39 s | 186 MiB | | |
| first backup | 87 s | 65 s | 315 MiB | 277 MiB | 113 MiB |
| again, with no change | 3.4 s | 1.5 s | 103 MiB | 0 | 0 |
| after edits to 1% of the files, spread evenly | 4.7 s | 2.6 s | 133 MiB | 2.0 MiB | 4.6 MiB |
| verify | 2.6 s | 2.8 s | 325 MiB | | |
| restore, after one that was killed at 8 s | 54 s | 46 s | 314 MiB | | |
| `export`, for comparison | 19 s | | | | |

- The first backup makes a call for each file, where `export` gets small files with their listing, and it took over four
  times as long. A call that reads many paths would be the thing to try.
- Scattered edits touch nearly every page of the listing, which is why 2 MiB of them wrote 4.6 MiB.
- The place of each blob is held in a map. One of 2.3 million, measured alone, takes 224 MiB. That is the part of memory
  that grows with the tree; an index on disk would remove it, at the price of one more thing to rebuild or to damage.

## Two things that a restore must not guess

If the newest manifest were lost, a restore would quietly take the one before. So the file `latest` names it.

A half-restored cluster could be recognised by its holding a subset of the backup. But so does a live cluster from which
files have only been deleted. So a restore marks the root with a file, and removes that once it has compared the tree
with the listing.
