# An export commits filtered files as plain text

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAnExportCommitsNothingPastAFilter` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** After an import from the disk of a repository that uses git-crypt, `export --git` committed every secret unencrypted, though nobody had touched one, and exited with 0. With LFS, files took the place of their pointers.

**Cause.** An import from disk takes files as the filter has left them. An export runs no filter, and took the difference for agents' work.

**Fix.** A file to which the branch's attributes give a filter is named and left out, and the branch keeps its own. It passes if it has the branch's bytes, or is an edit of a version that had.
A first try let `--overwrite` lift that, but a branch that has moved asks for that flag too. To run the filter was no way out: after an import with `--rev` that would encrypt a file twice. Line endings that git converts are still committed as mews has them.

**Cost.** A new filtered file, or one that has changed before a snapshot, must be committed with git, or have its filter turned off in `info/attributes`, even if that filter is harmless.
