# An export commits filtered files as plain text

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportCommitsNothingPastAFilter`, `TestAnEditToAFilteredFileThatCameAsGitStoresItReachesTheBranch`, `TestAFilterFromGitsSettingsCountsAndARemovalIsNamed`, `TestAFilteredFileThatCameAsGitStoresItIsExported`, `TestARuleThatIsNotOnTheBranchYetKeepsASecretOut` and `TestARuleThatComesWithTheExportCountsAsInGit` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** After an import from the disk of a repository that uses git-crypt, `export --git` committed every secret unencrypted, though nobody had touched one, and exited with 0. With LFS, files took the place of their pointers.

**Cause.** An import from disk takes files as the filter has left them. An export runs no filter, and took the difference for agents' work.

**Fix.** A file that has a filter, by the attributes of the branch or those that the export brings, is named and left out, and the branch keeps its own. It passes if it has the bytes of one of the branch's filtered files, or starts as the output of LFS or git-crypt does.
A tester broke the first version in four ways: it missed a rule that was not on the branch yet, or whose directory was renamed; it trusted any edit of a version that the branch had, though a second import may bring plain text; and it dropped a file that was renamed. The second missed `core.attributesFile`, and kept a removed file without naming it.
Another try let `--overwrite` lift that, but a branch that has moved asks for that flag too. To run the filter was no way out: after an import with `--rev` that would encrypt a file twice. Line endings that git converts are still committed as mews has them.
The third missed rules that only git knows of, so git is now asked too (`TestEveryFilterThatGitSeesInTheWorkTreeCounts`). It can tell only of the rules in its work tree.
For those that an export brings, and in a bare repository, mews now follows `core.ignoreCase` and the machine's own attribute file, and expands a macro wherever it is defined. It judges by the rules before the export and by those after it, each alone, since an exception that the export removed used to count still.
To lay the new rules out on disk for git would have let an agent stop every export with a name that the disk refuses.

**Cost.** A filtered file that is new or changed must be committed with git, or have its filter turned off in `info/attributes`, even if that filter is harmless. A snapshot makes one more search.
