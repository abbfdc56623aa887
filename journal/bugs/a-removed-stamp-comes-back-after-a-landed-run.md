# A stamp that a landed task removed comes back, and the next task skips the step

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestAStampThatLandedWorkRemovedStaysGone` in `cmd/mews`; `TestAStampThatLandedWorkChangedDoesNotComeBack` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task lands but mews warns that its ignored files are not kept, a stamp that it rewrote, or removed from among packages, comes back as it was. Give the next task `--clean`.

**How it showed.** A task removed a generated file and its stamp, and landed, but its verification left a job running. The next task found the stamp, and generated nothing.

**Cause.** A mount that cuts a job off leaves the layer as it found it, even if its work lands.

**Fix.** Once the work has landed, what it removed is dropped from the old layer as stamps are. To empty the layer would have lost clones and settings.

**Cost.** In that case one removed file costs its ignored directory, unless that holds packages or settings. Those come back even if they were removed, and a file that was rewritten has its old content.
