# Bounding connections

**The problem.** Calls were charged to an identity, but connections to nobody. With a limit of 2,000 open files, 2,500 idle
connections that showed no token stopped a node's store (`too many open files`), the upload under way and every new client.
An idle gRPC connection also takes about 17 KiB, so with the unit file's limit of a million, memory would run out first.

**Close one, and refuse none.** A listener that stops accepting at a limit is the usual answer, but then the flood also shuts out
other nodes and operators. A fixed limit for each host fails a machine that runs many agents. So a full node closes a quiet
connection of whoever has the most: an identity, or a host for connections that have shown no token. Clients already connect again
after any break. With the same flood the node kept 1,520 files open, the upload finished, a new client was served, and the log
named the host.

**Two things that gRPC does not say.** A unary request was given its turn among the large ones before its stream had ended, so one
client that never ended it stopped all large commits. The end is now read as part of the request. And gRPC drops a reply that is
queued just as its call is cancelled, without handing back the buffer, so a client that cancelled 48,000 calls was taken for one that
does not read, and cut off. Such a reply is now written off, unless the connection is blocked and it may really be in the queue.

**A line's answers.** An idle line kept the buffer of its largest batch: 74 KiB after one file of 60 KiB and 139 KiB after three, which for
16,384 lines is up to 2.2 GiB. Charging for idle buffers would have refused honest fleets. So a line owns 4 KiB, and for more it borrows
a buffer from a pool, which is charged to its identity until the answers are written.

**Not covered.** What a connection buffers by itself, such as a TLS record or a question of 16 KiB, is bounded by the number of connections, but charged to nobody.
