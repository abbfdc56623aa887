# An emptied node exits, on the word of a member that missed its move

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the recorded check of the promises
- **Test:** `TestAnEmptiedNodeIsNotRefusedByAMemberThatMissedItsMove` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** A node moved to a new address while a second was down. It later lost its disk, and asked the second, which had yet to catch up. It was told that its name was taken, and exited.

**Cause.** A member refused a name by its own copy of the map, and a refusal is final.

**Fix.** Such a request goes to the system shard, which has the last word. If that cannot answer, the node asks again.

**Cost.** A node whose name really is taken is told so only once the system shard has a majority.
