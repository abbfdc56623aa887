# A cleared directory brings back old packages

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task upgraded a dependency, ran `rm -rf build; mkdir build`, wrote there, and landed with a job running. The next found the old Python environment and its empty stamp, and skipped the install.

**Cause.** [A cleared directory comes back whole](a-removed-directory-comes-back-without-its-empty-files.md) if some content in it does. `unsaved.removedContent` counted the files of packages as such, and `unsaved.left` then did not drop them. That fix brought this bug.

**Fix.** A cleared directory that held packages goes whole, if all its other content was removed. So the next task finds neither the packages nor their stamp, and installs.

**Cost.** What the task had packed from that directory into a file that is not kept goes too.
If it rewrote or moved a file there that was not empty, the directory still comes back, since that may be a database. That is [the rewritten stamp](a-removed-stamp-comes-back-after-a-landed-run.md), which stays open.
