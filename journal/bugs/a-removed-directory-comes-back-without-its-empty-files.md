# A removed directory comes back without its empty files

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the mount
- **Test:** `TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A task ran `rm -rf build`, wrote something else there, and landed with a job still running. The next had the old `build/` with its marker of a finished step, but not its empty `config.h`, so every build failed.

**Cause.** Each removed file was judged alone: [one with content came back](a-select-deletes-an-ignored-database.md), and an empty one did not.

**Fix.** A directory all of whose entries were removed or rewritten comes back whole if any removed content in it does. To drop it whole would lose what the task had packed into a file that is not kept.

**Cost.** [An empty stamp](a-removed-stamp-comes-back-after-a-landed-run.md) in such a directory comes back too. In a directory that was only partly cleared, each file is still judged alone.
