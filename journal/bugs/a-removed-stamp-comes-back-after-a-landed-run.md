# A stamp that a landed task removed comes back, and the next task skips the step

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestAStampThatLandedWorkRemovedStaysGone` and `TestAStampThatLandedWorkChangedDoesNotComeBack` in `cmd/mews`; the last case of the second is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task lands but mews warns that its ignored files are not kept, an ignored clone or `.env` that it edited comes back as it was, with any stamp inside. Give the next task `--clean`.

**How it showed.** A task removed a generated file and its stamp, and landed, but its verification left a job running. The next task found the stamp, and generated nothing.

**Cause.** A mount that cuts a job off leaves the layer as it found it, even if its work lands.

**Fix.** Once the work has landed, what it removed or rewrote is dropped from the old layer as stamps are, also if the layer could not be saved for lack of space.
Packages in which it changed a file go whole. To empty the layer would have lost clones and settings.

A clone or a setting that was only edited still comes back. Its new state may be half written, and the mount cannot tell, since the job may not have begun to write.
Without the files that changed it is half of a clone, and to drop it whole [loses what earlier tasks did there](an-empty-log-deletes-a-clone-and-settings-beside-it.md), which is worse than the stamp.

**Cost.** In that case one changed file costs its ignored directory, or a new install if it is among packages, even if it is only a cache in `node_modules`. Not measured.
