# One commit message that is not UTF-8 breaks `log` and `watch` over HTTP

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAMessageMustBeText` in `client`
- **Format or protocol:** unchanged

**How it showed.** After a gRPC commit with a Latin-1 message, every JSON page of `log` or `watch` that held it was an error, and a watcher could not get past it.

**Cause.** The generated decoder does not check strings, and `commit.Parse` checked only their length. The JSON encoder does check.

**Fix.** `Parse` refuses such a message or author. Those already stored are shown with replacement characters; no test covers that half.

**Cost.** None.
