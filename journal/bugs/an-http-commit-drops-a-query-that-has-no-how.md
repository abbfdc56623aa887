# An HTTP commit drops a query that has no `how`

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAQueryIsNotDroppedFromARead` in `internal/node`
- **Format or protocol:** such a request is now refused as invalid; no client of mews's own sends one

**How it showed.** A commit named a read with a `query`, but without `"how": "SEARCH"`. It landed although the search's result had changed.

**Cause.** `how` defaults to a plain read, for which the query was never looked at.

**Fix.** A read, a listing or a walk that has a query is refused, with the remedy.

**Cost.** None.
