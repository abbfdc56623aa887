# `git diff REV` relies on no file that it found unchanged

- **Class:** wrong answer
- **Status:** partly fixed
- **Found by:** a tester of the clients
- **Test:** `TestWhatGitSaysHasNotChangedSinceARevisionIsReliedOn` in `cmd/mews`, whose last case is expected to fail
- **Format or protocol:** the request that git sends to its mount has one more field
- **Known issue:** `git diff --stat REV` or `--name-only REV` with no path relies on nothing, and a patch only on the files in it, so work can land although another commit has since added to that list. Name the paths, as in `git diff --name-only REV -- .`, if the work depends on it.

**How it showed.** `git diff --quiet v1 -- api` said that nothing had changed since the tag. A rival then changed `api/a`, and work that rested on the answer landed.

**Cause.** Only the files whose lines were printed counted as read.

**Fix.** A diff of an older commit with the present relies on every file under its paths if it finds no difference, or lists their names. With `--quiet` or `--exit-code` and no path, that is the whole tree.
If `--quiet` finds a difference, it relies on one file that differs.

**What remains.** Models run `git diff HEAD~1 --stat` just to look around. To rely on the whole tree for that would make each such task conflict with every commit, so it could never land on a busy tree.

**Cost.** Such a question lists all that is under its paths, and conflicts with any change there.
At first `*.md` relied on the whole tree; now it relies on the files whose names end so. Exclusions and other patterns still narrow nothing.
