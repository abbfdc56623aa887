# A crowd at one file

**The problem.** Changes that cannot share a file must take turns, and a crowd of them [collapsed](hot-files.md) instead:
the more that waited, the fewer landed. `rewrite` needs 8.3 landings a second, so one burst could have tipped it for good.

Everything below ran on three 4-core virtual machines in three zones about 3 ms apart, with the clients on a fourth.
Each cell is three runs. The first two rows ran in turn, and the others afterwards. `bench/experiment crowd` has 200
agents that never think; `rewrite` at twice its rate builds a crowd of up to 500, and ran for 40 s.

| Landed a second | `crowd`: dependent swaps | `crowd`: rewrites | `rewrite` × 2 | Its commit p99 |
|---|---|---|---|---|
| At first | 22, 23, 24 | 7.9, 8.0, 7.5 | 1.4, 0.9, 1.8 | 5 to 11 s |
| One line for all prepares (f8c58d7) | 26, 21, 21 | 21, 11, 11 | 2.6, 3.8, 2.3 | 1.2 to 1.8 s |
| and a pause that doubles, up to 2 s (41b7bbe) | 14, 27, 27 | 10, 21, 21 | 4.3, 5.8, 5.3 | 0.7 to 1.5 s |
| **or one that grows as the square, up to 10 s** | 23, 22, 31 | 15, 19, 21 | **8.6, 8.4, 9.5** | 0.3 to 0.4 s |

**The line.** When an intent went, every waiter put its whole content through the log, for all but one to be refused. Now the
leader lets one through at a time, oldest first, and tells the doomed so without the log. An older commit also used to abort
any younger attempt that had held it up for 100 ms. That is needed only to break a circle, so now it does so only if the
younger is itself still waiting to prepare.

**My wrong guess** was that those aborts were the whole cause. Swaps did not move: they were already at one for each round
of commit. And rewrites stayed far below the rate that they arrive at, because each landing sent every loser round again.

**The pause.** So a task whose last attempt was quick waits before the next, for a random time of up to that attempt's length
times the square of its number. A task that has been thinking never waits. With this, a full crowd drains at about the rate
that `rewrite` arrives, and no faster.

**What it costs.** The unlucky wait longest, which is the opposite of fair. At `rewrite`'s own rate, one run of each: aborts fell from
about six a landing to two, and the 500 first tasks all landed, but lost time rose from 6.3% to 7.7% and stretch p99 from 1.5 to 2.9.
(The earlier figures are from six 8-core nodes.) Handing out turns by age at the hub would be fairer, and has not been tried.
