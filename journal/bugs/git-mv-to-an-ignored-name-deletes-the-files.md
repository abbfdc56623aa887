# `git mv` to a name that only the mount ignores deletes the files

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatLandsIsWhatTheRulesSayAtTheCommit` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git mv docs archive && git commit` succeeded and the run exited with 0, but only the removal landed. `archive/` was matched by
a `.mewsignore`, by `--ignore`, or by a `.gitignore` above the repository's top.

**Cause.** Git refuses such a move only for the rules that it sees. And the mount heard of the new index only after the rename, by when the files were local.

**Fix.** The mount is told first, as it is for every other command that writes files, so no rule keeps the new names out of the tree.

**Cost.** One more call to the mount for each `git mv`.
