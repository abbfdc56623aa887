# A cleared directory comes back half if a subdirectory is made again

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task clears an ignored directory, makes one of its subdirectories again and lands, but mews warns that its ignored files are not kept, the directory comes back without its empty files. Give the next task `--clean`.

**How it showed.** After `rm -rf build; mkdir -p build/doc`, the next task had the old marker of a finished step in `build/`, but not the empty `config.h`, and failed.

**Cause.** No change is recorded for a directory that was removed and made again, so `unsaved.left` does not take its parent for [cleared](a-removed-directory-comes-back-without-its-empty-files.md).

**No fix has been tried.** It could look through a subdirectory that is empty, or all of whose entries have changed.
