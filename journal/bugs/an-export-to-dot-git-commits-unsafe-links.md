# An export to `.git` commits unsafe links

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestAWorkTreeIsGuardedHoweverItsRepositoryIsNamed` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** `mews export --git repo/.git --branch x` committed an agent's link to `/etc/passwd`, and exited with 0. `git checkout x` then put it on disk.

**Cause.** A repository was taken for bare unless it had been named by its work tree.

**Fix.** It is bare only if git's settings say so, and no work tree is linked to it.

**Cost.** A bare repository with a linked work tree now needs `--unsafe-links` for such links.
