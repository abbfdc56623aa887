# An outer `.gitignore` keeps an inner repository's files local

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestAnOuterRepositorysIgnoreRulesStopAtAnInnerOne` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If a repository came in as part of another's import, as a submodule's files do, the outer `.gitignore` holds inside it too, although git in a run there does not say so. A new file that it matches stays local, and the rest of the work lands. Import the inner repository by itself as well, and start the run inside it.

**How it showed.** Under `mews run -C outer/sdk`, a new file in `lib` did not land, since `outer/.gitignore` names `lib/`. `git check-ignore` said that it was not ignored, and the edit that used it landed.

**Cause.** A mount takes the rules from the root of the tree down. Git starts afresh at the top of each repository.

**Fix.** So does a run, at a directory that holds its top, if that and one above it each have an imported history. A `.mewsignore` holds throughout, as in an import.

**What remains.** An import keeps only the history of the outermost repository, so the tree is the same whether `sdk` was a repository or a plain directory, and the mount cannot tell.
To start afresh at every run's top would have a run in a plain directory commit what its repository ignores, secrets included; the test's second case holds that off. An import would have to record each inner top in the tree, which is a change of format, and was not built.

**Cost.** One more lookup for each directory from the root to the top, when its rules are read.
