# An empty stamp comes back after `make clean`

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task changed a source, ran `rm -f build/done build/o/*`, wrote a log in `build/`, and landed with a job running. The next task found the empty `build/done`, skipped its build, and used the old product.

**Cause.** A try to mend [a directory that comes back half](a-cleared-directory-comes-back-half.md) looked through subdirectories. So `build/` counted as cleared, and came back whole.

**Fix.** That try is undone, with all that was built on it. It was the third bug that one change to `unsaved.left` had brought.

**Cost.** The two bugs that the change had mended are open again: that one, and [old packages in a cleared directory](a-cleared-directory-brings-back-old-packages.md).
