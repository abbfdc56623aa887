# Watchers of one large commit take nodes far past their memory

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOnlyALargePageOfHistoryWaitsForATurn` and `TestWatchersThatShareALargePageEachGetExactlyTheirOwnCommits` in `internal/node`
- **Format or protocol:** requests between nodes have a new field, which older nodes ignore

**How it showed.** 300 watchers and a commit of 97,000 files took every node to about 2 GiB.

**Cause.** A watch passed no gate, since it mostly waits. But each built the whole commit, on the replica and on the gateway, and was charged only after that. A page of 500 long messages was the same.

**Fix.** A page of a watch or a log is first asked for as a small one. The replicas give up at 512 KiB, and the gateway charges for the parts as they come. A larger page is made again in one of the node's four turns, of which an identity gets two. With that alone, 258 of 300 watchers gave up after 30 s, each having the commit made again. So a node also keeps its last two large pages for a minute, for the other watchers of the same path, and a reply that was made in a turn waits for room. To end a page inside a commit would have changed the API.

**Cost.** The first 512 KiB of a large page are made twice, and many watchers get a large commit one after another.
