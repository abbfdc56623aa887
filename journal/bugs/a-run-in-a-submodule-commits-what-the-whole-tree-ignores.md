# A run in a submodule commits what the whole tree ignores

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of a fix
- **Test:** `TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A `.gitignore` above an imported repository named `.env`. A run in that repository's submodule committed one.

**Cause.** The fix that [stops the outer repository's rules](an-outer-gitignore-keeps-an-inner-repositorys-files-local.md) at an inner one dropped every `.gitignore` above that, even those that belong to no repository.

**Fix.** Only the rules from the outer repository's top downwards are dropped.

**Cost.** None.
