# A commit of many long paths is refused

- **Class:** other promise
- **Status:** open
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommitMayHaveManyEntriesWithLongPaths` in `internal/service/commit`
- **Format or protocol:** unchanged
- **Known issue:** A commit whose changed paths come to over 64 MiB together (100,000 paths of 670 bytes, or 335 in a rename) is refused as `too-large`, and nothing changes. Commit it in parts; `mews drop DIR` takes back a removal or a rename.

**How it showed.** A rename of 20,000 entries to paths of 3,500 bytes was refused as `too-large`, although it is within both the limit on entries and
that on a path. Nothing changed, and nothing was lost.

**Cause.** The paths of one commit may come to 64 MiB in all. A node holds them in memory while it plans, and both limits together would allow 800 MB
for a rename.

**Fix.** Tried, and not kept. We raised the limit to 800 MiB, and renamed a directory of empty files on three nodes with the default cache, beside one `mews watch`.
A node may take its cache and 1 GiB, which is 1,536 MiB.

| Entries | Their paths | The rename | The largest node's peak | The watcher |
|---|---|---|---|---|
| 99,000, to 502 bytes | 48 MiB, which is allowed today | 7 s | 901 MiB | got it |
| 20,000, to 3,514 bytes | 67 MiB | 6 s | 824 MiB | got it |
| 99,000, to 1,255 bytes | 119 MiB | 14 s | 984 MiB | had nothing 8 s later |
| 99,000, to 4,016 bytes | 380 MiB | 45 s | 1,794 MiB | gave up |
| the same again, from 4,016 bytes | 759 MiB | timed out after 33 s, and changed nothing | 4,805 MiB | |

The machine was very busy, so the times are high. But a request of a few kilobytes took a node to three times its bound, which any token that may write could do.
A limit between the two would spend the room that other callers need, and still fall short of the promise. To keep that, the plan would have to be made in pages,
and both a commit and what a watcher gets of it would have to span several messages: 100,000 paths of 4,096 bytes are over the 256 MiB of one. That is a new protocol.

**Cost.** None.
