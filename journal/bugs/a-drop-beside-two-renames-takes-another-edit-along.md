# Beside two renames, to drop one path throws away an edit of another

- **Class:** lost data
- **Status:** open
- **Test:** `TestADropKeepsAnEditThatIsInNoConflictBesideTwoRenames` in `client`, which is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a task has renamed a directory and also something inside it, `mews drop` of one conflicting path there discards the task's other edits under that directory too. Save them first: `mews diff` and `mews cat --mine` show them.

**How it showed.** A task renamed `d` to `r`, renamed a file inside it, and edited `r/b`. Another commit changed `d/a`. After the retry, `mews drop d/a` also discarded the edit of `b`, which was in no conflict.

**Cause.** Edits return to the old name only if there is one rename. With two, they are set aside under the conflict that undid the renames, and go when that is dropped.

**Fix.** None has been tried yet. The edits could return through all the renames, or `drop` could refuse and name them, as it does when a rename is taken back.
