# An export commits files that git had only converted

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of the operator's tools
- **Test:** `TestASnapshotCommitsNoFileThatGitHasOnlyConverted` in `internal/access/transfer`, expected to fail
- **Format or protocol:** unchanged
- **Known issue:** An import from disk takes files as git has converted them for the work tree (`eol=crlf`, `core.autocrlf`, `ident`), and the first export commits them that way, though nobody has touched them. Import such a repository with `--rev`.

**How it showed.** With `*.bat text eol=crlf`, or `ident`, a plain import and export committed changes to files that nobody had touched. Every later clone showed them as modified.

**Cause.** An import takes the work tree's bytes, and a snapshot stores them as they are.

**Failed try.** Where a snapshot's file differed from the branch's only in line ends or `$Id$`, the export asked `git hash-object --path` what it would store, and kept the branch's blob if that was the answer.
A tester of the export broke that in three ways, and it was undone:

- Git answers by the attributes of the work tree, which may be another branch's. A late export then left out an agent's change from LF to CRLF, and exited 0. That is lost data, and worse than this bug. `TestASnapshotKeepsAChangeOfLineEndings` holds it.
- A later change of `.gitattributes` did not export the kept files again. The branch then differed from mews without a word, and after `mews node remove` every export took the difference for a loss. `TestARecoveryTakesNoChangeOfAttributesForALoss` holds it.
- It ran git once for each such file in every snapshot: 16 s for 10,000 files, against 5 s.

A fix must go by the attributes of the commit that it writes, and look at every kept file again when they change.
