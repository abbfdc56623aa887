# One file with CRLF endings stops the export to a checked-out branch for good

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestAFileThatGitWouldHaveConvertedIsNotUncommittedWork` in `internal/access/transfer`
- **Format or protocol:** unchanged

**How it showed.** With `text eol=crlf`, an exported file with CRLF counted as modified, and every export that touched it again was refused.

**Cause.** The commit holds bytes that git would have converted, and the export trusted git's idea of modified.

**Fix.** After a refusal, files that hold just what the branch has, as stored or as git writes it, are removed and the merge is tried again. If it
still fails, they are put back.

**Cost.** `git status` still shows such a file as modified.
