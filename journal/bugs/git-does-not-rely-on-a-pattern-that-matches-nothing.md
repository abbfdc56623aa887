# Git in a mount does not rely on a pattern that matches nothing

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestGitReliesOnAPatternThatItSaysMatchesNothing` in `cmd/mews`
- **Format or protocol:** the request that git sends to its mount has one more field

**How it showed.** `git checkout -- '*.md'` said that the pattern matched no file. A rival added one, and work that rested on the answer landed. A plain path that git finds missing was relied on.

**Cause.** One match for each pattern was looked for in the snapshot, and not through the transaction.

**Fix.** If none is found, `add`, `checkout`, `restore`, `commit` and `stash` repeat the search through the transaction. It is narrowed by the pattern's directory, and by plain text at its start and its end.
Commands that say nothing of such a pattern, as `diff` and `reset` do not, still rely on nothing for it.

**Cost.** One more search, only for a pattern that matches nothing. One with no plain start or end, such as `*new*`, then relies on every name under its directory, as it does in `git ls-files`.
