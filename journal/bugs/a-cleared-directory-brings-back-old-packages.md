# A cleared directory brings back old packages

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`, which has cases that are expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task clears an ignored directory, writes in it and lands, but mews warns that its ignored files are not kept, the old packages in that directory come back with their stamp. Give the next task `--clean`.

**How it showed.** A task upgraded a dependency, ran `rm -rf build; mkdir build`, wrote there, and landed with a job running. The next found the old Python environment and its empty stamp, and skipped the install.

**Cause.** [A cleared directory comes back whole](a-removed-directory-comes-back-without-its-empty-files.md) if some content in it does. `unsaved.removedContent` counts the files of packages as such, and `unsaved.left` then does not drop them. That fix brought this bug.

**Tried, and undone.**

- To drop a cleared directory whole if it held packages, and the task had removed its other content. A tester showed that this lost a database which the task had archived, since the archive is not kept either. The test keeps that case.
- To drop it only if it held nothing but packages and empty files. No harm was shown, but it mended only that case. It went when the whole rule was put back as it had been, after [the try that it was built on](a-cleared-directory-comes-back-half.md) had brought two wrong answers.

Beside other content, to drop only the packages would leave their stamp without them.
