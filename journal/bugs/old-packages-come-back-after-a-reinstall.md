# Old packages come back after a reinstall

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestAClearedDirectoryLeavesNoMisleadingStamp` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `build/` held a Python environment and a wheel. A task changed the requirements, removed `build/`, installed again, and landed with a job running. The next task found the old environment, and skipped the install.

**Cause.** Since [a directory that is made again no longer hides that its parent was cleared](a-cleared-directory-comes-back-half.md), `build/` counted as cleared, and came back whole for the sake of the wheel. That fix brought this bug.

**Fix.** A directory that held packages and other content comes back whole only if none of its subdirectories was made again, as before that fix. Otherwise its packages go.

**Cost.** Such a directory comes back without the empty files that the task removed, and with [the stamps that it rewrote](a-removed-stamp-comes-back-after-a-landed-run.md), as it did before that fix.
