# A cleared directory comes back half if a subdirectory is made again

- **Class:** other promise
- **Status:** open
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`, which has cases that are expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task clears an ignored directory, leaves one of its subdirectories or makes it again, writes in it and lands, but mews warns that its ignored files are not kept, the directory comes back without the empty files that the task removed. Give the next task `--clean`.

**How it showed.** After `rm -rf build; mkdir -p build/doc`, the next task had the old marker of a finished step in `build/`, but not the empty `config.h`, and failed.

**Cause.** No change is recorded for a directory that was removed and made again, so `unsaved.left` does not take its parent for [cleared](a-removed-directory-comes-back-without-its-empty-files.md).

**Tried, and undone.** A directory counted as cleared if every file under it had changed, at whatever depth. More directories then came back whole, which brought two wrong answers, both worse than this bug:

- [Old packages came back after a reinstall](old-packages-come-back-after-a-reinstall.md). An exception for directories with packages mended that.
- [An empty stamp came back after `make clean`](an-empty-stamp-comes-back-after-make-clean.md). The recorded changes are the same as here, where the empty file is wanted back, so no exception tells the two apart.

The test keeps both cases.
