# How long recovery takes, and what finds the bugs of old and damaged disks

## Times

Three nodes as processes on one busy machine, with 2,000 files of 50 KB and no load. One node is killed, harmed, and started again. The time is from
its start until `mews status` shows every node ready and nothing under-replicated. Each figure is the median of five, with the range, in seconds.

| Harm | 6c829ff, before the fixes | f24c1f1, after the first of them | With the scrub and the spare manifest |
|---|---|---|---|
| An old copy of the disk | 0.6 (0.5-1.0) | 0.6 (0.4-0.7) | 0.6 (0.4-0.6) |
| The same, after a reboot | 0.6 (0.5-1.0) | 0.5 (0.5-0.9) | 0.6 (0.4-0.7) |
| A flipped bit in a file, which is then read | 3.7 (3.4-4.2) | 4.7 (4.0-5.0) | 4.8 (4.5-7.6) |
| A flipped bit in the manifest | 3.4 (3.2-4.1) | 3.5 (3.3-4.6) | 0.4 (0.3-0.6) |

With every peer up, an old disk costs what it did. The waits that were added are for a peer that is down, and last as long as that does.
A damaged node is replaced about a second later, and serves meanwhile. Its peers' scrub hardly shows at this size. Reckoned from its pace, it takes about as long as the refill that follows.

## Random seeds, with one fix taken out

No seed was staged or chosen: these are the first of the simulation. A seed does not replay exactly, so a second run finds slightly different ones.

| Taken out | Seeds | Failed | How |
|---|---|---|---|
| The rules for an old disk beside a voter that is gone: `MayAddVoter`, `anyVoterGone`, `mapped`, `StillNeeds`, and the look at the map in `inherit` | 1-40 | 3, 11, 12, 13, 26, 29, 30, 32 | none recovers; all but 12 and 13 also read the past |
| Keeping a damaged store (`keep-damaged-store`) | 1-40 | 7, 8, 9, 12, 16, 21, 32, 37, 38 | a shard never recovers |
| The error of a failed read (`failed-read`) | 1-40 | 7, 16, 25, 29, 37 | a commit is now aborted |
| Both checks for a store that has lost its beginning | 1-90 | 11, 43, 75, 82, 89 | an outcome changes; a committed file is missing |

The third was at first found by no seed. Long messages had moved out of the outcome record, which was then too short for a file of contents. The trial now also commits with the longest author and the longest
message that a record keeps, and flips a bit of that on the node that loses one of the long message. It draws nothing more. The last row is from before lost marker files were made again; to repeat it, take out `mendMarkers` too.

## The test of a move

`TestAShardSplitsAndMovesWithItsData` failed about once in 1,000 runs under the race detector. A trace of every message showed why: one voter had yet to apply the split when the new shard's leader first wrote to it,
and was replaced 20 ms later, before the tick that would have written again. So it never heard that it had been replaced. That is no bug: a move must not wait for a leaver, which may be dead. Such a replica answers no read,
and the map has it removed; `TestAVoterThatIsReplacedBeforeItHasSplitOffAnswersNothing` brings that about on purpose. The first test now waits until all three follow the new shard, in place of a pause and of opening its links beforehand.
