# `git stash pop` drops a tracked file that an ignore rule matches

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestATrackedFileLandsWhateverTheIgnoreRulesSay` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A directory with a committed `Cargo.lock`, which `*.lock` matched, was moved, stashed and popped. The lock file's removal landed,
and the file did not.

**Cause.** Git wrote it under a name that the snapshot lacked, so the mount kept it local.

**Fix.** Before git writes files, it has the mount exempt from the rules those that it tracks. A file that is local already cannot be exempted.

**Cost.** One more call to the mount for a command that writes files. Not measured.
