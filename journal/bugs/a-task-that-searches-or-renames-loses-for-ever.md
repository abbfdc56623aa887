# A task that greps, globs, walks or renames a directory can lose for ever

- **Class:** other promise
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestATaskHoldsWhatItSearchesWalksOrRenamesAgainstOnlyThoseWhoWouldChangeIt` and `TestATaskThatSearchesFromTheRootLandsBesideWritersOfWhatItFinds` in `client`
- **Format or protocol:** `Hold`, `Yield` and their response gain fields for searches. Older nodes ignore them; nothing to do.

**How it showed.** Beside one small commit every 3 s, a task that thought for 7 s lost every attempt if it had searched, walked or renamed. One that had only read or listed landed at its third.

**Cause.** Those things could not be reserved, and a writer asked only about its own entry and its parent's listing.

**Fix.** Walks and directories that are taken are now held, and a writer asks about each directory above it. A search is held as a query (`notice/searches.go`): the hub hands it to the
coordinator of each commit under its path, which runs it on the old and the new content, and waits only if the result differs. To hold the whole subtree would have been ten lines, but from the root that stops every writer.
All of it is still a hint, with bounds on the work, so a miss costs an attempt and never an answer. A bare `mews mv` or `rm -r` reserves from its third attempt.

`go test ./client -run TestLongTasksLandOnABusyTree -think 15m -timeout 1h` plays this on real time, beside 500 agents on one board, once with no fault and once with each node killed.
All sixteen tasks landed at their third attempt. In an earlier run, which stopped the nodes in good order, five took a fourth.

**Cost.** While a task on its third attempt holds a search, each commit under that path reads its old files once more and tries the search on the changed lines.
