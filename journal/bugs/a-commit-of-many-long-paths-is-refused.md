# A commit of many long paths is refused

- **Class:** other promise
- **Status:** open
- **Test:** `TestACommitMayHaveManyEntriesWithLongPaths` in `internal/service/commit`
- **Format or protocol:** unchanged
- **Known issue:** A commit whose changed paths come to over 64 MiB together (100,000 paths of 670 bytes, or 335 in a rename) is refused as `too-large`, and nothing changes. Commit it in parts; `mews drop DIR` takes back a removal or a rename.

**How it showed.** A rename of 20,000 entries to paths of 3,500 bytes was refused as `too-large`, although it is within both the limit on entries and
that on a path. Nothing changed, and nothing was lost.

**Cause.** The paths of one commit may come to 64 MiB in all. A node holds them in memory while it plans, and both limits together would allow 800 MB
for a rename.

**Fix.** Not tried. Lifting the limit alone would let a few small requests take all of a node's memory, so planning would first have to work in pages.
`mews drop DIR` now takes such a change back.

**Cost.** None.
