# Old packages come back after a reinstall

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `build/` held a Python environment and a wheel. A task changed the requirements, removed `build/`, installed again, and landed with a job running. The next task found the old environment, and skipped the install.

**Cause.** A try to mend [a directory that comes back half](a-cleared-directory-comes-back-half.md) looked through subdirectories that were made again. So `build/` counted as cleared, and came back whole for the sake of the wheel.

**Fix.** That try is undone. A directory with a subdirectory that was made again does not count as cleared, so its packages go.

**Cost.** Such a directory comes back without the empty files that the task removed, and with [the stamps that it rewrote](a-removed-stamp-comes-back-after-a-landed-run.md), as it did before that try.
