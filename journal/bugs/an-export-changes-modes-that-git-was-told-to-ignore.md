# An export changes modes that git was told to ignore

- **Class:** wrong answer
- **Status:** open
- **Found by:** a tester of the operator's tools
- **Test:** `TestASnapshotChangesNoModeThatGitWasToldToIgnore` in `internal/access/transfer` is expected to fail
- **Format or protocol:** unchanged
- **Known issue:** An import from disk takes executable bits and links as the disk has them. From a checkout with `core.fileMode=false` or `core.symlinks=false`, the first export can so change executable bits, or turn links into plain files, though nobody has touched them. Import such a repository with `--rev`.

**How it showed.** A clean checkout with those settings was imported, and the export made a commit, with exit 0.

**Cause.** An import does not read those settings, and an export takes whatever differs from the imported commit for agents' work.

**Why it is open.** No fix was built. To take modes from git at the import would make scripts that run in the checkout fail in mews. To keep the branch's modes at the export would drop an agent's `chmod`.
As for [converted files](an-export-commits-files-that-git-had-only-converted.md), the import would have to record each file that differs from what git stores.
