# A commit that outlasts `--timeout` is begun again a thousand times, in silence

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestACommitThatMakesProgressOutlastsTheTimeout` and `TestACommitThatMakesNoProgressFailsOnceAndSaysWhy` in `client`
- **Format or protocol:** Clients send the header `mews-stall-ms`. A node that does not know it gives such a call up to 15 minutes, so upgrade nodes before clients.

**How it showed.** `mews mv` of a large directory, with a timeout shorter than the rename, printed nothing and never ended. So did any file command on a shard that had lost its majority.

**Cause.** The client allowed time by the size of the request, and a directory's rename is one change. At the deadline it fenced its own commit, and `Transact` took `fenced` as a reason to go again.

**Fix.** For a commit or a check that moves, removes, walks or searches, the node keeps the timeout, and starts it again after each page that it has scanned, prepared or validated. The client waits
for as long as that node answers its probes. An abort that comes of the client's own timeout carries the cause, and `Transact` returns it as `unavailable` without another try.
To allow every rename the time of the largest commit would have been smaller, but then one that is stuck would not fail within the timeout.

**Cost.** `Transact` no longer rides out an outage that is longer than its timeout during the commit; it never did during a read. A call that keeps making progress may hold its place on a node for 15 minutes.
