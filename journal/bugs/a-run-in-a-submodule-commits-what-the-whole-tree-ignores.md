# A run in a submodule commits what the whole tree ignores

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A `.gitignore` above an imported repository named `.env`. A run in that repository's submodule committed one.

**Cause.** The fix that [stops the outer repository's rules](an-outer-gitignore-keeps-an-inner-repositorys-files-local.md) at an inner one dropped every `.gitignore` above that, even those that belong to no repository.

**Fix.** Only the rules from the outer repository's top downwards are dropped. Its `!` lines stay, or a file that it exempts from a higher rule would not land.

**Cost.** A higher rule that names the inner repository's own directory, or one above it, still does not hold in a run there, as it does not for an import of that directory.
