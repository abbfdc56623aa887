# `--verify` is refused for good after an install that had nothing to do

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestVerifyDoesNotCountOnPackagesOfAnotherLockFile` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** Once `yarn.lock` had changed in a way that needed no new package, `--verify 'yarn install && yarn test'` was refused in every task, with the advice to install.

**Cause.** The mount does not look up who reads an installed file, so only an install that wrote among the packages counted. Yarn only read `node_modules/.yarn-integrity`.

**Fix.** It looks up who reads that file. To count every reader would have let any test pass on stale packages if it read the lock file too.

**Cost.** A command that reads both without installing, such as an install that fails early, now counts as one. Poetry is untried.
