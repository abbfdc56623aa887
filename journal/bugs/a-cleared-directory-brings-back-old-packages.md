# A cleared directory brings back old packages

- **Class:** other promise
- **Status:** partly fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task clears an ignored directory that held packages and other content, writes in it and lands, but mews warns that its ignored files are not kept, all of that comes back, the old packages with their stamp. Give the next task `--clean`.

**How it showed.** A task upgraded a dependency, ran `rm -rf build; mkdir build`, wrote there, and landed with a job running. The next found the old Python environment and its empty stamp, and skipped the install.

**Cause.** [A cleared directory comes back whole](a-removed-directory-comes-back-without-its-empty-files.md) if some content in it does. `unsaved.removedContent` counted the files of packages as such, and `unsaved.left` then did not drop them. That fix brought this bug.

**Fix.** A cleared directory that held only packages and empty files goes whole. So the next task finds neither the packages nor their stamp, and installs.

To drop it along with other content that the task had removed was tried, and undone. A tester showed that this lost a database which the task had archived, since the archive is not kept either.
And to drop only the packages would leave their stamp without them.

**Cost.** None.
