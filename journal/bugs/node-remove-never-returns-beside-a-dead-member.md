# `mews node remove` never returns beside a dead member, and nothing says why

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestANodeIsNotRemovedWhileAnotherIsAway` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** With one of six nodes dead and its replicas rebuilt, removing another stopped at "1 replica left". Status had no advice.

**Cause.** The system shard wants five voters while five members remain, dead or not, and only four could take them.

**Fix.** The wait is [needed](one-old-disk-loses-a-commit-after-a-former-voter-is-erased.md). Status now names the dead node and `mews node lost`, and `drain` and `remove` print the advice while they wait.

**Cost.** None.
