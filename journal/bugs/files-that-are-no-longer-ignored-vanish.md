# Files that are no longer ignored vanish, and the rest lands

- **Class:** lost data
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task wrote an ignored file and took its rule away. If mews was then killed, or a retry met another's directory at that place, the
new rules landed without the file, and with exit 0.

**Cause.** Such a file stayed in scratch until the commit. A kill lost it without a trace, and a retry gave its whole directory up for the tree's.

**Fix.** From a change of rules until they are applied, the mount keeps a marker, so a commit after a kill is refused and names the ignore file. A
retry first stages what is no longer ignored, so that it is carried or set aside; should the rule come back, the commit makes it local again. A local
directory that the tree gains keeps its files.

**Cost.** After a kill, a task that changed an ignore file once it had made any file needs `mews drop`, even if the change bore on none.
