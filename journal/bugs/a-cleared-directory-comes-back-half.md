# A cleared directory comes back half if a subdirectory is made again

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** After `rm -rf build; mkdir -p build/doc`, the next task had the old marker of a finished step in `build/`, but not the empty `config.h`, and failed.

**Cause.** No change is recorded for a directory that was removed and made again, so `unsaved.left` did not take its parent for [cleared](a-removed-directory-comes-back-without-its-empty-files.md).

**Fix.** A directory counts as cleared if every file under it has changed, at whatever depth.

**Cost.** It [brought back old packages](old-packages-come-back-after-a-reinstall.md), so it does not apply to a directory that held packages and other content.
