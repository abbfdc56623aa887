# An outer `.gitignore` keeps an inner repository's files local

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestAnOuterRepositorysIgnoreRulesStopAtAnInnerOne` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** the header of an imported history has one more field, which an older reader passes over
- **Known issue:** In a run inside an inner repository, such as a submodule, the outer `.gitignore` can hold although git there does not say so. A new file that it matches stays local, and the rest of the work lands. That happens if the outer one has no imported history (`--no-history`) or the token may not read it, or if the inner one came in with the outer and has been renamed since. Exempt such files with a `!` line in the inner repository's `.gitignore`.

**How it showed.** Under `mews run -C outer/sdk`, a new file in `lib` did not land, since `outer/.gitignore` names `lib/`. `git check-ignore` said that it was not ignored, and the edit that used it landed.

**Cause.** A mount takes the rules from the root of the tree down. Git starts afresh at the top of each repository.

**Fix.** So does a run, at a directory that holds its top, if that and one above it each have an imported history, or if a history above it lists it.
An import lists there the top of each repository that it enters. A later import keeps those, unless its commit has made one a plain directory.
A history from before this has no such list: import again. A `.mewsignore` holds throughout, as in an import.
A run whose top is the outer repository's keeps the outer rules everywhere, and its git says so.

**What remains.** The list is in the outer history, and goes by path. Without that history the tree is the same whether `sdk` was a repository or a plain directory, and the mount cannot tell.
To start afresh at every run's top would have a run in a plain directory commit what its repository ignores, secrets included; the test's second case holds that off.
A mark in the inner directory itself would move with it, but every listing, search, export and check of a commit would have to learn to pass over a second hidden name. That was not built.

**Cost.** A few more lookups for each directory from the root to the top, when its rules are read. A run whose top is below an imported repository's fetches that history's header, usually two chunks, once, before it makes its first file.
A plain directory that agents put in the place of an inner repository counts as one until an import's commit has it.
