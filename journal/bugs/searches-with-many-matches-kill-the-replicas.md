# Searches with many matches kill the replicas, or always fail

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAPageOfASearchHasOneLargeResultAtMost` in `internal/node`
- **Format or protocol:** requests between nodes have a new field, which older nodes ignore

**How it showed.** Twenty searches at once, over files of 30 MiB that matched throughout, killed two of three nodes. A single `mews grep` of twelve such files failed, because one answer was too large to send.

**Cause.** A replica had nine files under way before it looked at the size of its page, and each could give 32 MiB. Nothing bounded how many searches did that at once.

**Fix.** A file's result is weighed as it is found. Past 2 MiB the page ends with that file, the searches of later files are dropped, and it goes on only in one of the node's four turns, of which an identity gets two. Validations take the same turns. A shard that is searched ahead of its turn stops before such a file.

**Cost.** Files with megabytes of matches, or with lines that long, are searched one after another. Not measured.
