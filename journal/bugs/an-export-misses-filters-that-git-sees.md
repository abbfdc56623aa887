# An export misses filters that git sees

- **Class:** security
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestEveryFilterThatGitSeesInTheWorkTreeCounts` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** After an import from disk, an export committed a secret unencrypted if its rule was in an ignored `.gitattributes`, matched only by `core.ignoreCase`, or used a macro from a file that is read later.

**Cause.** mews matched the attributes itself, and read none from the work tree.

**Fix.** If the repository has a work tree and git is installed, `git check-attr` is asked as well. A rule that only the export brings, or that only a bare repository has, is still matched by mews alone: by exact case, and with the macros that precede it.

**Cost.** One more process for an export, and a question to it for each file. The work tree's rules count even if it is on another branch.
