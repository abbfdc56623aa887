# Search: no index, and validation by result

An agent that renames a function must know that it has found every use. If its grep counted as reading every
file, any commit under the directory would abort it. So the servers search, and a commit carries the query: each
shard searches the old and new versions of the files that have changed since the snapshot, and conflicts only if
they differ. We built no index. It would have to be kept for every snapshot, and a scan turned out fast enough.

## How fast

`SETTLE=15 bench/search` greps 100,000 files, 1,362 MB, on six nodes that share one otherwise idle machine of 32
cores. The files are the `.go` files of Go's own tree, repeated. Every answer is compared with ripgrep's on the
local disk. The times are of the whole `mews grep` command, in seconds: the median, and the worst.

| | First version (5 runs) | Chunks side by side (5) | Short pages too (20) |
|---|---|---|---|
| `-F ErrShortWrite` | 0.48, **4.15** | 0.31, 0.35 | 0.29, 0.32 |
| `func \(.*\) Close\w+\(` | 0.58, 0.65 | 0.34, 0.39 | 0.36, 0.70 |
| `ErrShortWrite\|ErrNoProgress` | 0.52, 0.57 | 0.32, **5.10** | 0.32, 0.35 |
| `-i deadlineexceeded` | 0.78, 0.82 | 0.33, 0.41 | 0.34, 0.41 |
| `mews run -- rg -F ErrShortWrite` (1 run) | | 23.1 | 23.4 |

- **Large files were fetched one after another.** They are 3% of the files and 43% of the bytes, and their chunks
  are on other nodes. Now eight come at once. The same change folded case a word at a time, and looks for the plain text of each alternative.
- **One run in twenty took four or five seconds**, and five was how long the router waited before asking a second
  replica. It could not wait much less while a page might take a second. Pages are now a fifth of that, and it waits half
  a second. We did not find out why a replica was silent. Shards split under a search's own load, which is our guess.
- On a machine that others were overloading (a load average of 35 to 75), the first version took 2.4 to 15 s,
  and the second 1.0 to 4.8 s.

The figures flatter in three ways. The tree is in memory; the network is loopback; and the repeats share their chunks.
A pattern with no plain text in it, such as `\w{40}`, is tried on every line, and was not timed. Nor was a tree
whose shards each take seconds: when a page ends, the gateway throws away what later shards have found.

## What a review found

- **A search through one's own patch was not serializable.** The client counted a patched file as read if the patch
  altered its matches, and otherwise left it to the search. But an append of `ld` and another's of `O` make a match
  for `Old` that neither has alone, and that committed. The rule also aborted a swap that held a match for any change
  elsewhere in its file. Always reading the file would be safe, but then an agent that has appended to a journal could not
  grep. So the commit carries the patches with the query, and the shard applies them to each version before it searches.
- **A grep that found nothing did not mind its directory's removal**, though alone at its commit it would have failed.
- **`a[!x]b` matched `a/b`.** Globs are now turned into expressions, which also take linear time.
- **Each renamed file counted as a search of its own**, and the limit of 1,000 was met only at the commit, with no way
  back. Now they do not count, and it is the search that is refused.
- **Nothing bounded a pattern's repeats**, a search could not be stopped inside a file, and a short match was counted
  as a few bytes though it takes over a hundred.
- **An old snapshot looked like a lost upload.** `mews chaos --seed 4145565813` held a commit up for longer than the
  retention, and the chunks of a version that it was searching were collected. It now reports `expired`.
- **A glob under a renamed directory was blamed for finding a path absent.** That came in with the fix for renamed
  files, and simulation seed 46 caught it. The abort was right, and one of its reasons was not.

## A bound that we took back

At first, of a file that had changed more than 16 times, validation looked at the last few versions and at the snapshot's,
to bound the cost of a hot file. A result that changed and came back before those went unnoticed. That is serializable, but it is
not what we promise. Now every version is tried, except along a run of appended lines, where the result can only grow and its two
ends are enough. A busy board under a search is the price: each swap costs one search of the file.
