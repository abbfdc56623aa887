# A stamp that a landed task removed comes back, and the next task skips the step

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestAStampThatLandedWorkRemovedStaysGone` and `TestAStampThatLandedWorkChangedDoesNotComeBack` in `cmd/mews`; the last three cases of the second are expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task lands but mews warns that its ignored files are not kept, a stamp that it rewrote, or removed from an ignored clone, comes back as it was. So does one that is not empty, if the task moved it, or removed it and also wrote in its ignored directory, and so does all of a directory that it cleared, old packages included, if such a file there does. Give the next task `--clean`.

**How it showed.** A task removed a generated file and its stamp, and landed, but its verification left a job running. The next task found the stamp, and generated nothing.

**Cause.** A mount that cuts a job off leaves the layer as it found it, even if its work lands.

**Fix.** Once the work has landed, what it removed is dropped from the old layer, also if the layer could not be saved for lack of space.
Packages in which it changed a file go whole. To empty the layer would have lost clones and settings.

To drop what it had rewritten too was tried, and undone: a tester showed that a row added to an ignored database, or a line to a log, then deleted that file and its directory.
So was to drop the whole directory of a removed file, or a file whose content may have gone into another: see [what that deleted](a-select-deletes-an-ignored-database.md).

A clone that was only edited comes back as well. Its new state may be half written, and the mount cannot tell, since the job may not have begun to write.
Without the files that changed it is half of a clone, and to drop it whole [loses what earlier tasks did there](an-empty-log-deletes-a-clone-and-settings-beside-it.md), which is worse than the stamp.

One plain rule was tried last: each outermost ignored entry in which anything has changed goes whole. That closed all three expected failures. It also deleted a database that had only taken in its log,
a setting that had been edited, and all of a directory from which one file had been removed (`TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData`). A rewritten stamp and a rewritten database are the same requests, so it was not kept.

**Cost.** In that case any change among packages costs a new install, even if it is only a cache in `node_modules`. Not measured.
