# A search is shown a smaller tree

**The problem.** An agent's `rg` or `grep -r` read every file through the mount, and so relied on every file. On five copies of
Django (35,000 files, 16,000 directories) one `rg -n` for a rare name took 33 s, and left 51,524 reads and 16,346 listings to validate.

## Where to step in

The four CLIs were traced as they ran their own tools.

| CLI | What runs |
|---|---|
| Claude Code | `/proc/self/exe` under the name `rg`. In its shell, `grep` and `find` are functions that run the same binary as `ugrep` and `bfs` |
| Codex | its own `rg`, first on the `PATH`, in a sandbox with no sockets |
| Gemini CLI | `/usr/bin/rg --json`, by its whole path. Its glob tool starts no process |
| opencode | `rg --json` and `rg --files` |

| Option | Outcome |
|---|---|
| A shim on the `PATH` | Reaches one CLI of the four. Not built |
| Hooks that rewrite the command | Four mechanisms, a shell parser, and nothing for a search inside a script or a Makefile. Not built |
| Either of those, running the real tool on the files that the servers name | Files given as arguments are not searched as those found by a walk are: ripgrep applies no glob, type or ignore file to them, and treats binary ones differently. So the shim would need its own copy of those rules, for each version. Its reads would still have to go unrecorded, which needs the mount anyway |
| The mount reads the process's arguments, and shows it only what can match | Chosen. Nothing is installed or configured, and the tool's own code chooses among files and prints. mews need only never hide too much |

The price is that a view cannot change what the tool says, and the tool still walks what it is shown, through FUSE.

## Patterns

The first plan was to translate each dialect exactly, locale and all. But in the C locale `a..b` matches `aéb`, `\w` and `\b` differ in
every tool, ugrep lets `$` match before a CR, and ripgrep reads UTF-16. All of that is about lines that are not plain ASCII. So the
translation need only be right for printable ASCII, and on any other line the servers match by the pattern's literal text alone
(`Query.superset`). A file whose matches do not settle the output, such as a binary one, comes back as passed over, and the tool's look at
it is an ordinary read. An index can still rule files out by literal text, but must keep those that start with a UTF-16 mark.

`--type` narrows by leaving out the extensions of *other* types. A list of the type's own would lose matches at each release:
`py` gained `*.pyi`, and `js` gained `*.mjs`, between the two versions at hand.

## What the real tools taught

- ripgrep 16 learns of ignore files from the listing when it has several threads, and from `stat` when it has one. So a view lists them, and relies on their absence itself.
- It learns of `.git` in the same way. The mount's is unlisted, so Codex's ripgrep obeyed no `.gitignore`. The tests had missed that, since they had a `.git` above the mount.
- `grep -T` pads line numbers to suit the size of the file, and GNU grep complains when it comes to its own output.
- `-L` and `grep -c` looked settled by the names and the matches. They are not: a file with no match drops out of the list when it gains a NUL.
- Random patterns found that ugrep takes `-G '.+'` for a repeat, `^` anywhere for the start of the line, and `\<` under `-P` for a word's start; and that GNU grep drops a `{` after an anchor.
- The servers know nothing of ignored local files, so the mount adds the directories that lead to them.
- Four searches at once, beside commits to the files that they read, got `ESTALE` in two runs of five: one advanced the snapshot between another's
  lookup and its open. Such a file is now read at the snapshot of its lookup, and 25 runs had none.

## "No files were searched"

ripgrep with no path exits with 2 if it has searched no file, which a view with no matches would cause.

| Option | Outcome |
|---|---|
| Show it a few files of several sorts, and do not rely on them | Built first. Wrong about once in 3,000 random runs: ignore files ruled out all of them, or a commit removed the last |
| Work out which file it will search | Needs a copy of its rules for each version, and the ignore files outside the mount |
| Show and rely on every name | Right, but each `rg pin` would conflict with every new file |
| Show it all of each directory until it opens a file | Chosen. The names are relied on from the start, so there is no moment at which a commit could slip by, and are withdrawn at that open (`client.Hold`) |

## Numbers

2,000 random invocations: 96% were understood, and 91% did not mind an unrelated commit. Of the later random commits, 309 changed an
output and all of those conflicted; 4% of the 10,650 that did not conflicted all the same. 50 more on Django's source agreed too.

On the 35,000 files, with a load above 100 on 32 cores, so the times are rough:

| Command | Lines | Through the mount | With a view | And sketches | On a disk |
|---|---|---|---|---|---|
| `rg -n get_object_or_404` | 390 | 33 s | 0.7 s | 0.3 s | 0.3 s |
| `find . -name urls.py` | 250 | | 0.6 s | 0.1 to 0.3 s | |
| `rg --files` | 35,150 | | 10 s | 2.7 s | |
| `rg --files --sort=modified -g '*.py'` | 14,640 | | 27 s | 9 s | |
| `rg -l import` | 12,335 | | 19 s | 5 to 7 s | |
| `find . -type f` | 35,400 | | 38 s | 11 to 15 s | 0.5 s |

A *sketch* is a lookup that the view answers by itself, where the process needs only the kind. The last column of the mount was measured while
the kernel kept a sketched directory for 100 ms. Another process's `test -d` then went unrecorded, and a retry had to sleep, so it keeps none now.
That costs a lookup for each name of each path. On 12,000 files in 5,000 directories, four deep, under a like load, `rg --files` went from 2.2 s
to 3.2 s, and with `--sort=modified`, where one thread looks up every file and ignore file in turn, from 55 s to 124 s.
What is left is the cost of FUSE for each entry, and a trip to the servers for each file whose content is not in the cache. A view could
serve only the matching lines, with no trip, but the kernel shares a file's pages among processes, so that was not tried.

`--json` prints byte offsets, so it relies on all of each matching file. Nothing in the arguments proves who will read the output,
so it is narrowed only for a process that a harness knows for its own grep tool, which shows the model no offsets.
