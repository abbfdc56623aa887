# Git, from the transaction

**The problem.** Four to eight tasks in ten run git, and Codex will not start without a `.git`. A real repository in the mount does
not do: `git status` stats every file, so the task conflicts with every commit, and the index is as large as the tree.

**Options.** Writing git's output ourselves means a parser and a formatter for each of a dozen commands with hundreds of options,
each a chance to be nearly right. A sparse index with a file system monitor needs the whole tree hashed into git objects for
every snapshot. Neither was built. What was: the real git, run in a miniature with only the paths that a command is about. One
mechanism then serves every command. Run git, and carry back the difference in the index, the commits, the stashes and the files.

**What a miniature needs** besides the changed files: the ignore and attributes files above them, and one unchanged file for each
directory and pathspec. Without that witness git calls the directory untracked, or removes it. Its commits hash differently, so each is
installed as a replacement for the ID that the user knows, and git prints that. No output is rewritten but the miniature's path.

**Which side runs git.** The caller's. On the mount's side it would be a way out of Codex's sandbox, through `--output`, `-c` or an
attribute, and a list of safe options would have to be right for ever. The state that callers share is still a channel, since a
harness runs git outside its sandbox. So paths and IDs are checked, and what `git config` sets is given to no other command.

**A moving HEAD.** The index and the commits are overlays on the snapshot, with a note of what was under them. When that
changes they forget the path, which is simpler than a rebase and merges nothing. Forgetting just that path was a wrong guess:
after `git mv a b`, the old content is staged under `b`. So a change to a removed file unstages every new one. A stash cannot
forget, since it may be the only copy, so it refuses. A snapshot can also advance between the slice and the write, so each
file is first read through the mount and compared.

**The marker.** An empty `.git` lets the real git climb to a repository above the mount. A file stops it, but tools that
read `.git/HEAD` or write hooks want a directory. A directory that demands an unknown extension stops git and says why.

**Cost.** On 338,855 real files, on 32 cores under a load average of 80 to 130 (medians; the last three are single runs):

| | ms |
|---|---|
| `mews --help`, for the cost of starting | 29 |
| `git status`, with 0, 12 and 1,000 changed files | 43, 68, 644 |
| the same with 5,000 new files | 899 |
| `git diff`, `git add -A`, with 12 | 80, 83 |
| `git stash` of 1,000 | 6,053 |
| `git ls-files`; with `'*.go'` | 11,199; 1,608 |
| `git grep -n 'func NewReaderSize'` | 3,124 |

With 12 changed files, a miniature on disk took 127 to 159 ms, and in memory 75. A witness is looked for in a first page of 100 names,
where a walk used to begin with 5,000. A large change is still slow, since each of its files is fetched and written out each time.

**What the random comparison found.** `git mv` of a tracked file onto an ignored name took it out of the tree; that is now refused.
`git clean` and `git stash -u` took a directory of ignored files for empty, and `git clean` missed one that the task had emptied. A deleted file was taken for
a pathspec's witness. It also showed that real git's counts depend on whether its index is fresh, so the test refreshes it.

**Left as it is.** Files that a removed ignore rule lets go are not in `status`. Staging them then would be for good, and
`git stash` removes a new rule only for a moment.
