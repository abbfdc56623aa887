# Git puts the task's new file in the place of another's

- **Class:** lost data
- **Status:** fixed
- **Found by:** the developer who was fixing the bugs beside it
- **Test:** `TestGitPutsNoNewFileInThePlaceOfAnothers` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task committed or stashed `d/new`, and another commit replaced the directory `d` by a file. After the retry, `git reset --hard` removed that file
to make room. With a stashed file `n` and another's `n/x`, `git checkout stash -- n` did the same.

**Cause.** Git asked only whether the snapshot's file at each path had changed. There was none before and none after.

**Fix.** The path of a new file has also changed once the snapshot has a file above it or under it that the task did not remove. The commits and the index then let go of it, and a stash or a dropped commit is refused.

**Cost.** Each git command looks once more at each new file that git holds, and at its directories. Not measured.
