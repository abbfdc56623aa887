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

**What remains.** Models run `git diff HEAD~1 --stat` just to look around. To rely on the whole tree for every such diff was built and run, and closes the bug. It was not kept, since other work then cannot land.
On a tree of 2,000 files, two writers each committed one file a second, while four tasks ran that command and then worked for 12 s, with `--follow --retries 5`.

| A diff relies on | The four tasks landed after | The writers' commits that were refused |
|---|---|---|
| what it does now | 13 s each | 0 of 26 |
| the whole tree | 26, 39, 52 and 64 s | 98 of 124 |

Each task lost its first attempt, and then landed only by reserving every file for the whole of another. A tree of over a million files would pass the limit on a commit's reads as well.
To refuse the command instead would break every script that lists the files of the last commit in that way.

Two narrower rules were then built, and run once each on the same tree. The writers each rewrote one file a second, and the four tasks ran `git diff --name-only HEAD~1` and then worked for 6 s.

| With no path, a summary relies on | The four tasks landed after | The writers' commits that were refused, or held for over a second |
|---|---|---|
| nothing, as now | 6 s each | 0 of 16 |
| the whole tree, but only for `--name-only` and `--name-status` | 19, 26, 32 and 38 s | 24 of 56 |
| the files that it lists | 19 s each | 3 of 39 |

Neither was kept. The first leaves `--stat` as it is, and the second misses every file that joins the list; yet both slow plain work threefold or more.
No narrower rule can be right: a commit to any file that is not in the list changes the list. So a fix must conflict with nearly every commit under the top, or refuse the command.

**Cost.** Such a question lists all that is under its paths, and conflicts with any change there.
At first `*.md` relied on the whole tree; now it relies on the files whose names end so. Exclusions and other patterns still narrow nothing.
