# An export commits files that git had only converted

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestASnapshotCommitsNoFileThatGitHasOnlyConverted`, `TestAChangeToAConvertedFileOrItsAttributesIsExported` and `TestASnapshotLeavesOutNoChangeThatACloneWouldLack` in `internal/access/transfer`, where `TestASnapshotCommitsNoFileThatGitsSettingsHaveConverted` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** An import from disk takes files as git has converted them for the work tree. If git's settings did that (`core.autocrlf`, `core.eol`), and no committed `.gitattributes`, the first export commits them that way, though nobody has touched them. Any converted file goes in that way once it is edited, moved or changed by a later import, or if it is over 16 MiB. Import such a repository with `--rev`.

**How it showed.** With `*.bat text eol=crlf`, or `ident`, a plain import and export committed changes to files that nobody had touched. Every later clone showed them as modified.

**Cause.** An import takes the work tree's bytes, and a snapshot stored them as they are.

**Fix.** A snapshot keeps the branch's blob if a checkout gives the very bytes that mews has, by the attribute files of the commit that it writes and of its parent. It works that out without running git.
A commit that changes those attributes exports the files again whose conversion it changes. The checks for a loss take a kept blob for the file that it gives.

**Cost.** Such a commit's tree is mews's as checked out, and not as stored. So a snapshot makes no commit of a change from LF to CRLF under `eol=crlf`, as `git add` would not.
A commit that changes a `.gitattributes` has the export go through the branch's names under it, and read the affected files. A first export of 10,000 converted files took 5.4 s, against 7.6 s without the fix, in one run each on a busy machine.

**What is left.** Under `core.autocrlf`, an export sees the same in an untouched file as in one that an agent has changed to CRLF, and other clones would lack that change (`TestASnapshotKeepsAChangeThatGitsSettingsWouldUndo`).
The import would have to record each file that it found converted. That changes the imported history's format, and has not been tried.

**Failed try.** Where a snapshot's file differed from the branch's only in line ends or `$Id$`, the export asked `git hash-object --path` what it would store, and kept the branch's blob if that was the answer.
A tester of the export broke that in three ways, and it was undone:

- Git answers by the attributes of the work tree, which may be another branch's. A late export then left out an agent's change from LF to CRLF, and exited 0. That is lost data, and worse than this bug. `TestASnapshotKeepsAChangeOfLineEndings` holds it.
- A later change of `.gitattributes` did not export the kept files again. The branch then differed from mews without a word, and after `mews node remove` every export took the difference for a loss. `TestARecoveryTakesNoChangeOfAttributesForALoss` holds it.
- It ran git once for each such file in every snapshot: 16 s for 10,000 files, against 5 s.
