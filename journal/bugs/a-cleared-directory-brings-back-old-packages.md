# A cleared directory brings back old packages

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task clears an ignored directory, writes in it and lands, but mews warns that its ignored files are not kept, the old packages in that directory come back with their stamp. Give the next task `--clean`.

**How it showed.** A task upgraded a dependency, ran `rm -rf build; mkdir build`, wrote there, and landed with a job running. The next found the old Python environment and its empty stamp, and skipped the install.

**Cause.** [A cleared directory comes back whole](a-removed-directory-comes-back-without-its-empty-files.md) if some content in it does. `unsaved.removedContent` counts the files of packages as such, and `unsaved.left` then does not drop them. That fix brought this bug.

**No fix has been tried.** Not to count packages would mend only a directory that holds nothing else. Beside other content, dropping the packages would leave their stamp without them.
