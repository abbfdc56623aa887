# Patches to one file share their intents

**The problem.** An intent keeps other writers off its key from prepare until resolve: a whole commit round, about
40 ms across three zones. That allows a file some 25 commits a second at best, and a board for 500 agents at ten
times their usual rate needs 83. So two patches may hold intents on one file at once if neither can affect whether the
other applies (`Patches.Independent`). Each lands as a partial version, and a reader works out the content.

Comparing patches holds up the whole shard, and a review found that 256 long swaps against one append of 4 MiB took
3 s. So each look at a prepare now has a budget, worked out from the patches' lengths, and past it they take turns.

The figures are from six 8-core virtual machines, two in each of three zones 2 ms apart, with the bench on a seventh.
Their network is slow (a read takes 4 ms), and each row is one run of 25 to 70 s. None had a wrong answer, or an
abort over the board or the journal.

## Shared against exclusive

`board` at `--speedup 11`, with nine tenths of its plain reads taken out so that only the commits are under test.

| | Commits a second | Commit p50 / p99, ms |
|---|---|---|
| No claims or appends at all | 86 | 41 / 103 |
| Shared intents | 87 | 41 / 89 |
| Shared, but readers push after 30 ms (see below) | 86 | 47 / 162 |
| Exclusive: `Independent` always false | 4.7 | over 30,000 |

The exclusive build did not level off at 25 a second. It collapsed: 18 a second for five seconds, then about one.

## The whole workload

| Run | Commits a second | Commit p50 / p99, ms | Peek p50, ms |
|---|---|---|---|
| `board` at its own rate, on 30,000 files | 8 | 53 / 137 | 52 |
| `board:10:500`, before readers were patient | 68 | 45 / 161 | 42 |
| `board:12.5:500` | 77 | 56 / 193 | 59 |
| `board:12.5:4000` | 72 | 59 / 162 | 79 |
| `board` at 11 times, on 50,000 files | 67 | 52 / 153 | 55 |
| the same without its claims and appends | 67 | 44 / 130 | |

At ten times the rate the target of 100 ms is missed, but on these machines it is missed without the hot files too,
once 13,000 reads a second go with the commits. The first row misses too. It ran straight after an import, and has no
such control. Two later runs of 100 s at that rate, on three 4-core nodes and with [the line for prepares](crowds.md), gave 90 and 98 ms.
A peek waits for the commits to its file that are under way.

**Disk** (`bench/patches`). On a board of 512 KB, each replica holds 1,519 bytes for each claim and 1,367 for each
append, outcome records and folded copies included. A rewrite costs it 495,591.

## What I got wrong

*The last result is the start of the next.* A replica kept the content that it had last worked out. But shared
patches land out of order, so that was seldom a prefix of what the next reader wanted, and it replayed up to 500 swaps,
searching the board for each. On 4,000 rows that was 82% of all server CPU. It now keeps a checkpoint 16 to 31 patches
short of the end, and remembers where each swap applied. On one shared machine, server CPU fell from 183 ms a task to 40.

*A reader should not wait long.* After 30 ms a reader pushes the commit in its way above its snapshot, and that commit
must take a new stamp and validate again. A board always has a peek waiting, so this hit any commit that was a
little slow. A reader now gives a patch 150 ms. The price is that a dead coordinator holds up a peek for that long.
In the same change, the router stopped shunning a replica for being slow when it had only been waiting for a commit.

## Rewriting the whole board

In `rewrite`, 500 agents a minute read the board and write it back as their last step. In 70 s, 542 tasks landed,
every agent's among them, and none repeated any thinking. They lost 6.3% of their time where the ideal store loses
99.7%, and stretch p99 was 1.5. But each landing took six aborts and retries, and a second of server CPU.
A second run, of 65 s, landed 515 with no thinking repeated, and a stretch p99 of 1.9.

There is little room above that rate, since only one rewrite can land in each round of retry, read and commit. At ten
times the rate it collapsed as the exclusive build did: 0.3 commits a second, and a `board` run beside it saw commits of
6 s at p99. (That build also had `Check` wait 150 ms before pushing, which was not kept.) [A crowd at one file](crowds.md) says what was done about it.
