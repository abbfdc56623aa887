# A rename that is dropped leaves an empty directory, which lands

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the developer who was fixing drops beside two renames
- **Test:** `TestScripts/drop` in `client`
- **Format or protocol:** unchanged

**How it showed.** A task renamed `d` to `r`, and then `r/b` to `r/only/b`, which made `r/only`. Another commit changed `d/a`. The task retried and dropped that path, so both renames were
given up. The commit still added an empty `d/only`, which nobody had asked for.

**Cause.** Every change under a renamed directory returned to the old name by itself, even a directory that was made only as a missing parent.

**Fix.** Such a directory returns only together with a change under it.

**Cost.** None.
