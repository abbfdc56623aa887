# A stranger with no token takes a node past 2 GiB

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAStrangerCanMakeANodeHoldLittle` and `TestStrangersDisplaceOnlyCostlyConnections` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** Some thousands of plain connections each sent 60 KiB of tiny HTTP headers, and never ended them.

**Cause.** 64 KiB of headers were allowed, which take 400 KiB as a map, on each of 16,384 connections. A TLS handshake could buffer 256 KiB in the same way.

**Fix.** Headers are limited to 8 KiB, and a handshake to 24 KiB. Only 4,096 connections may have shown no token or speak HTTP/1. Past that a quiet one of whoever has the most is closed, as with the limit on all connections.

**Cost.** A node keeps 4,096 HTTP/1 connections where it kept 16,384, and a browser with over 8 KiB of cookies for the node's name is refused.
