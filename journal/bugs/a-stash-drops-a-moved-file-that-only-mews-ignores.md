# A stash drops a moved file that only mews ignores

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestAMovedFileThatOnlyMewsIgnoresLandsFromAStash` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** With `*.gen` in `.mewsignore` and a committed `d/k.gen`, `mv d z; git stash -u; git stash pop` landed the removal of `d/k.gen`, and no `z/k.gen`.

**Cause.** Git stashes the moved file as untracked. When it writes that back, the mount sees a new file that a rule matches, and keeps it local.

**Fix.** The new name of a file of the tree is exempt from the ignore rules once a stash has it, as it already was once the index did.

**Cost.** That name [stays exempt](an-ignored-file-lands-at-a-name-that-a-tracked-one-once-had.md) for the rest of the run.
