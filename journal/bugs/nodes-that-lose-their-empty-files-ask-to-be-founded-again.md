# Nodes that lose their empty files ask to be founded again, and a single node sets its only replica aside

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestAnOnlyReplicaIsKeptWhenEveryEmptyFileHasGone` and `TestNodesThatHaveAllSetTheirStoresAsideAreNotFoundedAgain` in `internal/node`
- **Format or protocol:** The file `only-copy` has a line of text. `mews init` refuses a node whose directory has a `damaged-*` store.

**How it showed.** `find -empty -delete` was run over a stopped cluster's directories. Every node then set its store aside, a single node too, and told each
client to run `mews init`. That succeeded, and the same addresses served an empty tree.

**Cause.** Pebble's markers are empty files, and so was `only-copy`, which is to keep an only replica in place when a marker is lost. And a node that had set
its store aside could not be told from a new one.

**Fix.** `only-copy` is not empty. A node that has a store set aside says so in place of advising `mews init`, and refuses to be founded until that has been moved.

**Cost.** To found a new cluster on such nodes takes one more step.
