# Beside two renames, to drop one path throws away an edit of another

- **Class:** lost data
- **Status:** fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestScripts/drop` in `client`, and `TestADraftAgreesWithANaiveModel` in `client/internal/txn`
- **Format or protocol:** a change that is set aside has its old name in the journal too. Each version reads the other's journals; for one that an older version set aside, `drop` may ask for the new name.

**How it showed.** A task renamed `d` to `r`, renamed a file inside it, and edited `r/b`. Another commit changed `d/a`. After the retry, `mews drop d/a` also discarded the edit of `b`, which was in no conflict.
So it did for a file written where a directory had been removed or renamed, and for a new file in the place of one that had been renamed.

**Cause.** Edits returned to the old name only if there was one rename, and nothing else at its source. Otherwise they were set aside under the conflict that undid the renames, and went when that was dropped.

**Fix.** Each edit returns through the nearest rename above it, however many there are. Some cannot: a file that was itself renamed, and one in the place of what was removed or renamed.
Those stay set aside, and a `drop` that would take one along is refused and names it, unless it is under the path that is dropped, or is itself in conflict.

**Cost.** In those cases, one more `drop` for each such file.
