# `git grep` and `git ls-files` miss files under a directory with `[` in its path

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestGitTakesADirectoryWithBracketsAsItIsSpelled` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** `git grep x -- 'app/[id]/parts'` found nothing, and `git diff` of two `HEAD:app/[id]/...` printed nothing.

**Cause.** The path counted only as a wildcard, where git also takes it as it is spelled. And any word with a wildcard was taken for a path.

**Fix.** A wildcard that spells a directory selects that too, and `REV:path` is recognised first.

**Cost.** None that was measured.
