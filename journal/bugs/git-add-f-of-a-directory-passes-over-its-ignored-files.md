# `git add -f` of a directory passes over its ignored files

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** the two cases that start with "add -f takes" in `cmd/mews/run_git_test.go`
- **Format or protocol:** git has one more request to its mount

**How it showed.** A task rebuilt a `dist` that is both committed and ignored, and ran `git add -f dist`, which exited with 0. The old bundle's removal and the new index landed, and the new bundle did not.

**Cause.** Git sees a local file only if it is named by itself, and only then was `add -f` refused.

**Fix.** `add -f` asks the mount whether a directory or a pattern has ignored files. If so it is refused, and says how to have them land.
The first version refused without asking, and so stopped `git add -f .` where nothing was ignored, and a single file with brackets in its path.

**Cost.** The mount does not look into an ignored directory for that, or into one in which an earlier task has left ignored files. So a pattern may be refused although it matches none of them.
