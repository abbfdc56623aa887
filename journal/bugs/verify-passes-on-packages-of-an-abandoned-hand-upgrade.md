# `--verify` passes on the packages of an upgrade by hand that was abandoned

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyDoesNotCountOnPackagesOfAnotherLockFile` in `cmd/mews`
- **Format or protocol:** a layer's index has one more field. An older one is still read, and goes by the old rule until the next install

**How it showed.** A task edited `package.json`, installed, and failed. The next one's verification passed on version 2 of a package, while the tree's lock file said 1.

**Cause.** The lock file that an installer had found was taken to fit its packages, unless the installer itself had written the manifest.

**Fix.** The one that it found fits only while the manifest is the one that it read. The one that it left always does.
To distrust it after any edit of the manifest would have refused a task that edits that and installs in its verification, since the new lock file is taken back.

**Cost.** If an installer's change to the lock file was taken back, any later edit of the manifest calls for another install.
