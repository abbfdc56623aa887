# A stash drops a moved file that only mews ignores

- **Class:** lost data
- **Status:** open
- **Found by:** a tester of the clients
- **Test:** `TestAMovedFileThatOnlyMewsIgnoresLandsFromAStash` in `cmd/mews` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task moves a file of the tree that `.mewsignore` matches, and then stashes it with `git stash -u` and pops that, the file's removal lands without its new name. mews warns, and keeps it in an archive. Move such files with `git mv`.

**How it showed.** With `*.gen` in `.mewsignore` and a committed `d/k.gen`, `mv d z; git stash -u; git stash pop` landed the removal of `d/k.gen`, and no `z/k.gen`.

**Cause.** Git stashes the moved file as untracked. When it writes that back, the mount sees a new file that a rule matches, and keeps it local.

**Failed try.** To exempt the file's new name from the ignore rules once a stash had it fixed this. But a tester of that fix found that a secret which the task then wrote under that name, and ignored, was committed with no warning.
That is worse, so it was undone, and `TestAnIgnoredFileThatGitNoLongerTracksStaysLocal` has the case. An exemption that begins only as the stash is popped was not tried.
