# Errors tell a narrow token the names at which shards start

- **Class:** security
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAnErrorDoesNotSayWhereAShardStarts` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A token for one directory made commits with very short deadlines, and the error named a directory that it may not list.

**Cause.** The error for a shard that does not answer named the first key of the request's span, which for a commit is where the shard starts.

**Fix.** For the tree it gives the shard's number, which `mews status` shows to an admin.

**Cost.** None.
