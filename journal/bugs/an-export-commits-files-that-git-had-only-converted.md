# An export commits files that git had only converted

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestASnapshotCommitsNoFileThatGitHasOnlyConverted` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** With `*.bat text eol=crlf`, or `ident`, a plain import and export committed changes to files that nobody had touched. Every later clone showed them as modified.

**Cause.** An import takes the work tree's bytes, and a snapshot stored them as they were.

**Fix.** Where a snapshot's file differs from the branch's only in line ends or `$Id$`, the export asks git what it would store, and keeps the branch's blob if that is the answer.
So does the comparison after a recovery.

**Cost.** One call of git for each such file, in each snapshot. With `core.autocrlf` that may be every text file. Not measured.
A file that an agent has edited [is still stored as mews has it](a-file-with-crlf-stops-the-export-for-good.md). So is one of over 16 MiB, one whose `.gitattributes` the same snapshot changes, and any in a repository with no work tree to give the attributes: for those, import with `--rev`.
