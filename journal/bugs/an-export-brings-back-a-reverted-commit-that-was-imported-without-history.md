# An export brings back a reverted commit that was imported without its history

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAFirstExportDoesNotBringBackWhatAnImportWithoutHistoryLeft` in `internal/access/transfer`, where `TestAFirstExportDoesNotBringBackARevertedCommitThatAgentsHaveEdited` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** If you import a repository with its history, import a later commit with `--no-history`, and then revert that commit in git, the first `mews export --git` to a branch can bring it back. It stops for a file that is just as that commit had it, but not for one that has been edited since. Do not give `--no-history` for a directory that has been imported with its history.

**How it showed.** A person committed, imported again with `--no-history`, and reverted the commit. The first export put it back, with exit 0.

**Cause.** The older history stays, and an export takes whatever differs from its commit for agents' work.

**Fix.** A first export also stops if it would bring back a version of a file that git has had, and taken back, since the imported commit.

**Cost.** It runs `git log` over the commits since then. An agent that makes the very change that a person has reverted needs `--overwrite`.

**What is open.** A file that has been edited since matches no version. To stop for any file that git has changed and changed back would refuse ordinary work. To remove the older history would lose its lists of the files that were removed or left out, and bring back those bugs. Neither was built. A fix needs each import to record its commit in the tree.
