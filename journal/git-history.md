# Git's past, without a repository

**The problem.** Agents run `git log`, `show` and `blame` with any of some hundreds of options, and expect the history of the project. The
cluster keeps 30 minutes of commits, which at 100 a second are 180,000, in a tree whose blobs nobody has hashed for git. An import took
only the last commit's files.

## Who formats

| Option | Why not |
|---|---|
| Write `log`, `blame` and the diff formats ourselves | the options never end, and each would be nearly right |
| Keep a real repository on each host, as `export --git` does | it fetches the whole tree, writes trees for 100 commits a second, and its hashes depend on when it was started |
| Serve git's objects lazily through the mount | `git log -- file` would walk all 180,000 commits to find two |

**Chosen:** a miniature for each command. The servers' log is asked for just the paths that the command names, the trees hold just the
files that those commits changed, and `refs/replace` gives each commit a stable ID. The real git runs there, in the caller's sandbox. The
side outside the sandbox is sent a list of paths and revisions, and never an option.

We cannot know how many commits `--grep` or `-S` will use up, so git is run again on a miniature eight times as deep until it has its `-n`.
What it prints is passed on at once, and the repeat is skipped by counting lines.

Trees are made backwards from the snapshot, by undoing each commit. The far end of the log is always expiring, so nothing may rest on it.

## Where an imported history lives

One file in the tree. Replication, tokens, backups and renames then work with no new code, and a token for a subdirectory is refused the
whole, which it must be: packs cannot be filtered by path. The price is a reserved name, which four places pass over. Under `.git` a mount
would have hidden it already, but searches would have scanned it, and `rm -r` would have met a directory that is never empty.

The file has a listing of the imported commit with the cluster's content hashes. Comparing that with the tree gives the gap exactly.
Timestamps would have been cheaper, but are all new after a restore, and miss what an import took from a dirty work tree.

A top that is not the repository's gets a replacement for every commit, made once for each host by the real git, with fixed arguments and
no configuration. `--relative` would have done for `log`, but not for `blame`, `REV:path` or several repositories.

## Numbers

Three nodes and the mount on one 32-core machine, whose load average was 90 to 190 throughout. So these are upper bounds.

| | django | golang |
|---|---|---|
| commits | 34,886 | 67,328 |
| import of the files; a second import, which adds the history | 5 s; 18 s | 9 s; 31 s |
| the history's file | 248 MB | 454 MB: commits 32, trees 67, blobs 336 MiB |
| the first `log -5` on a host; later ones | 0.65 s; 0.23 s | 0.77 s; 0.21 s |
| the first command that needs the blobs | 3.2 s | 2.7 s |
| 150 random commands: how many differ from a clone; the median here and there | 0; 0.29 s, 0.11 s | 0; 0.29 s, 0.03 s |

From `src/net` of golang, the first command took 4.5 s, and the log had the same 3,380 hashes as `git log -- src/net`.

At the top of 303,000 files (both of those, and 280,000 small ones) with 100 commits a second under it:

| | after 1,000 commits | after 66,000 |
|---|---|---|
| `log -5` | 0.19 s | 0.29 s |
| `log -- file` | 0.34 s | 0.54 s |
| `blame file` | 0.39 s | 0.80 s |

After 29,000, a whole `log --oneline` took 39 s, a hash that names nothing 8 s, and the listing that finds the gap and the imports 2.6 s, once for a task.
A full window of 180,000 commits was not measured.

## What went wrong

- The comparison with a clone found that a file's first commit passed for the root (`^` in blame), that `--parents` showed the
  miniature's boundary, and that leaving out a repository which a path does not reach changed the join's first parent.
- With more seeds it found that `show -s` reads blobs, which a warm cache had hidden, and that `blame` lost a file that was renamed in the gap.
- It also found that `--follow` detects copies from any file of the tree, and that with `--skip` it counts commits to other files.
  The first is a documented difference, and the test makes no copies. The second is refused.
- The builder at first started again when the oldest commit expired under it. In 103 logs across the horizon that never happened, because
  shards keep versions for a while after the log stops listing them. It was deleted.
