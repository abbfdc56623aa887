# Testing the mount against a plain directory

**The problem.** The mount had about 90 hand-written pairs of scripts, and passed them all while it committed the
deletion of an edited `Cargo.lock`. Staged cases find what their author thought of. A plain directory knows the
right answer for any program.

**One replay for each commit.** The obvious design keeps one directory and runs every program on it in order. Then one
wrong commit makes all later ones look wrong, and the commits of other clients need a model of their own. Instead each
program is replayed on the tree that mews says the previous commit left. If every step agrees, so does the whole order, and
a failure is one program of a few lines, which needs no shrinking.

**What it found in the mount as it was.** One run of two minutes under faults, with no staged case:

| Bug | First found after | Times in 3,270 programs |
|---|---|---|
| A rerun had no stdin | 19 programs | 46 |
| The size or offset of an appended file was not relied on | 20 | 43 |
| A listing after `rewinddir` was stale | 47 | 55 |
| A file that an ignore rule matched was deleted, or never committed | 92 | 31 |
| A link had mode 755 (not known before) | 117 | 5 |
| A new file was lost though the program had removed the rule that ignored it (not known before) | 122 | 12 |
| A write of unchanged bytes was not validated | 331 | 3 |
| `mews mount` landed work that had met EIO | 370 | 2 |

In the mended mount it found that a file which a shell held open with `>>` lost its content once it was removed.

**Wrong guesses.**

- That faults alone would show a program an error. With a timeout of a second, 7,320 programs and four minutes of faults
  landed none that had met one: an outage catches most programs before they start. Timeouts of 20 ms and 200 ms did it.
- That the rules a program leaves say exactly what stays local. `cp -r` may copy a file before the `.gitignore` beside it.
  So after a step that can change the rules, an ignored new path may be committed or not. One that no rule matches must be.
- That a write of unchanged bytes shows in the output. It is serializable at its snapshot, so the replay looks at the files'
  times to learn that the program wrote, and the program prints how far the cluster had got when it ended.

## What the first long run found

After 9,759 programs, `echo same >> log & echo same >> log` under `--follow` wrote into the middle of another's line, and exited 0.
The first shell's read of the file had been withdrawn, so the snapshot could follow a longer file. The second shell's lookup was told the
new size, but the kernel throws away an answer that overlaps a write, and took the append's offset from the old one. Three reviews had
passed over this. Such a file now gets a new inode when its size changes, and a test holds the lookup up to force the race.
Our first fix renewed the inode after every withdrawal. The kernel then looked the name up twice, which made the second `>>` of any script a read.

The next two runs both stopped at `fallocate` on a file that was long enough already. It staged nothing, so the run counted as read-only and
exited 0, though another commit had cut the file short. Now any open for writing or change of attributes, of an entry that was in the tree, makes the run commit.

Two more runs, of about 25,000 programs each, found one bug apiece. A mapping's pages, written back through a descriptor that was open for appending, went to the end
of the file: we had guessed that the kernel's own writes carry no process ID. The request's flags now decide. And a directory had size 0, so `test -s` was false of it.

## When something comes between

A review found three losses that these programs could not meet, since each had its mount to itself until it ended. Two more tests now have a commit,
a kill, a job, another writer or a retry come between. With each fix taken out, one ordinary run of 88 programs fails:

| Bug | What was taken out | Wrong programs |
|---|---|---|
| [A commit lands an empty file](bugs/a-commit-from-outside-lands-an-empty-file.md) | the hold on writers during a commit | 1 |
| [`mews append` is lost](bugs/mews-append-is-lost-beside-another-writer.md) | the mark on appends | 8 |
| | the hold on writers while a command stages | 7 |
| [Files that are no longer ignored vanish](bugs/files-that-are-no-longer-ignored-vanish.md) | the marker for new rules | 8 |
| | what a retry does with local files | 3, and 9 of 64 in the test of the last rules |

With the fixes in, two tests ran for one continuous hour under faults, side by side on a machine with a load near 250 on 32 cores, and nothing was wrong.
The first had 19,230 programs and 834 faults, and 46.5% of the programs committed. Before the fixes, 45.9% of 2,340 did. In the one where something comes
between, 2,453 of 3,333 committed. Without faults, 694 of 1,200 programs committed and 187 changed nothing, against 703 and 177 before.
