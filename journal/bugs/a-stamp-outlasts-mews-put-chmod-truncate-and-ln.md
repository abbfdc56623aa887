# A stamp outlasts work that did not land, if that was done by `mews put`, `chmod`, `truncate` or `ln`

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAStampGoesHoweverTheTreeWasChanged` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A script did `test -e build/done || { chmod +x f; echo ok > build/done; }`, and its task failed. The next task skipped the step, and exited with 0.

**Cause.** Only a write, a rename or a removal through the mount counted as [a command's change to the tree](a-stamp-outlives-work-that-did-not-land.md).

**Fix.** So does a new size, executable bit or hard link. A change that comes from outside the mount counts for every command that is running then.

**Cost.** If the task does not land, a build that was running beside a `mews put` loses its products too. Not measured.
