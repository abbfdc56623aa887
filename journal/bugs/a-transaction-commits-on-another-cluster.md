# A transaction commits on another cluster

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestATransactionBelongsToItsCluster` in `client`
- **Format or protocol:** Read, List, Search and Outcome requests have an optional `cluster`, and a journal two optional fields; older nodes and clients pass them over, and a transaction that is already open stays unchecked

**How it showed.** A transaction read 10 on one cluster, and with `MEWS_ADDR` changed, turned 99 into 11 on another. After a restore at the same
address, `commit` said that its outcome was unknown, and from then on `retry` failed.

**Cause.** The SDK neither kept the cluster's name in the journal nor sent it. And a known abort was kept only in memory, so a later retry had to ask
a cluster that might have forgotten it.

**Fix.** The task keeps the name, and every read, check, commit and question about its outcome carries it. Reads use a node's read stream only once
that node has accepted the name. A retry on another cluster compares by content alone, since versions mean nothing there. An abort is written to the
journal.

**Cost.** 18 more bytes in a request, one ordinary read for each node before its stream is used, and one more sync after an abort. Not measured.
