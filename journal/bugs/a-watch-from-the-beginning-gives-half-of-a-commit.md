# A watch from the beginning gives half of a commit

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the core promises
- **Test:** `TestAWatchFromTheBeginningGivesNoPartOfACommit` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A node was paused during a watch with `--after 0`, between the answers of two shards. The oldest commits came with the changes of the first shard alone.

**Cause.** In such a watch each shard starts from its own floor, and does not say so. The second had collected more by the time that it was asked.

**Fix.** As for [a message that has been swept](a-watch-gives-a-commit-without-its-message.md): once it has all the answers, the node takes the time again, and leaves out the commits that any shard could have collected by then.

**Cost.** One more timestamp for the first page of such a watch.
