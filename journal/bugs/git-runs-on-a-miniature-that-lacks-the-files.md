# Some operands make git answer from a miniature that lacks the files

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestGitRefusesWhatAMiniatureWouldGetWrong` in `cmd/mews`, `TestALargeMailmapIsRead` in `internal/access/git/past`
- **Format or protocol:** unchanged

**How it showed.** `git grep x HEAD:dir` found nothing, and `git diff /tmp/copy dir` called equal files deleted. Smaller ones: `rev-parse :path`
printed the ID of `HEAD`, `show stash:` listed a few files, `check-attr eol` always said "unset", `blame` took untracked files, and a `.mailmap` of
over 64 KiB was passed over.

**Cause.** What the front end did not understand went to git, which found something in the miniature.

**Fix.** Those forms of `grep`, `rev-parse` and `show` are refused, and say what to use. A `diff` with a path outside goes to the real git.
`check-attr` sees only the tree's attributes, `blame` gets an index entry only for a file that has one, and large guides are fetched.

**Cost.** None that was measured.
