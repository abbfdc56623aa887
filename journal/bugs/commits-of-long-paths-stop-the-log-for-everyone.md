# Commits of long paths stop the log for everyone, after their token is revoked

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAPageOfHistoryIsBoundedHoweverManyShardsHaveLargeCommits` in `internal/node`, and `TestPathsCountAsTheyAreSent` in `internal/service/commit`
- **Format or protocol:** unchanged

**How it showed.** A narrow token renamed a directory of 16,000 files to a long path that was not UTF-8, and was revoked. Eight honest calls of `mews log` then all timed out, and took three nodes to 1.8 GiB each. That would last for the retention time.

**Cause.** The limit on a commit's paths counted them as stored, and such bytes are sent as three, by slow code. Pages were bounded by the number of changes and not by bytes. And a gateway kept every shard's answer before it chose the page, so each shard with a large commit of its own added to it.

**Fix.** Paths count as they are sent. A replica's page counts their bytes, and it makes four large ones at a time. A gateway fetches one large answer at a time, asks only for what the page can still reach, and keeps 16 MiB and the rest of a commit. After four commits at the limit, the same eight calls took 3 s, and no node passed 960 MiB.

**Cost.** The parts of a large commit come one shard after another. A commit can change only a third as many bytes of names that are not UTF-8.
