# A directory that is moved to an ignored name and back loses its imported history

- **Class:** lost data
- **Status:** fixed
- **Found by:** a tester of mounts and agents
- **Test:** `TestAnImportedHistoryComesBackWithItsDirectory` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `mv lib lib.bak; mv lib.bak lib` left a clean status, and landed the removal of the history of `lib`.

**Cause.** What leaves the tree for an ignored name is copied by its listing, and no listing shows the history.

**Fix.** The history is looked for by name, and copied too.

**Cost.** Such a move fetches the history.
