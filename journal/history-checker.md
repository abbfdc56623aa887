# Checking a history by replaying it twice

**The problem.** A checker that restates the conflict table shares any hole in the table. One that searches for
a serial order cannot handle a million calls.

**The choice.** Take the timestamps that clients were given as the claimed order. Run each transaction on a naive
tree at its snapshot, and each commit again, alone, at its timestamp. The second run needs no table: if an answer
differs, the order is not serial. The table is only used to judge which conflicts were named. A copy-on-write
B-tree makes a snapshot free. No search-based checker was tried.

**Speed.** Loading and checking a million events, with 1,000 transactions always open, took 33 s at first, half
of it in B-tree lookups. One string as the key, and fewer lookups, brought it to 22 s (a busy, shared machine).

**Can it fail?** Four faults were put into the client's RPC layer in turn, under `TestWideCommitIsNeverSeenInPart`:

| Fault | Reported |
|---|---|
| listings left out of the commit | 9 missed-conflict, 9 not-serializable, 14 omitted-conflict |
| 25 changes dropped from each wide commit | 499 partial-commit, 4 lost-commit, and others |
| one shard read 50 ms in the past | 6 partial-commit, 4 wrong-read |
| a read added that was never made | 64 false-conflict, 1 omitted-conflict |

**What it found.** If the caller's context ended during a commit that had conflicted, the SDK reported the abort
with no paths: it fetched their names on the dead context. Stopping the load hit this in about half the runs.

**Wrong guesses.** The first checker raised false alarms in corners. It refused a rename onto itself, and did not
know that `MkdirAll` has looked at a directory that exists. Most of all it judged the reason given for a conflict
by the sequence of calls, where a commit is their net result: a tree that a transaction has moved may be named by
where it was or by where it went. The crash tests seldom reach such cases. They showed in denser runs, of pairs of
long transactions racing on one or two small directories: some 300,000 commits sent in all, none of which missed a
conflict or broke the serial order.

## After `Given`

When reads stopped clearing conflicts, the checker lost its model of which read takes back which change. It now follows
what the caller says it was given, and can judge three things that it could not: that a change is refused exactly while
a conflict is open in its way, that a conflicted path shows the new snapshot at once, even after a rename, and that a read
in conflict is still relied on, though its answer is out of date. The last matters because a diff clears a conflict without a new read.

We expected the checker to shrink. It grew by about 100 lines, because of those checks and the table of views.
One case is left to the client: whether attributes are enough for a path that was only stat-ed, but was also named in a change.
