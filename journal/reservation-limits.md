# Limiting what one identity reserves

Any token that could write somewhere could stop the fleet. It could claim any age, reserve the whole tree, and reach
paths that it could not read, because topics were an unkeyed hash that can be run backwards. Nothing named it, and fencing it released nothing.

**Topics** are now BLAKE3 of a key from the cluster's authority, the aspect and the path. Above its own paths, a token minds only names and reserves nothing.

**Proving the age is not enough.** An age must be the birth of the identity's own transaction, and stops counting once its task lands.
A third attempt counts against others only after the hub has seen two losses. But a client can begin transactions an hour
before it needs them, and lose on purpose. It then looks just like an honest long task. So the defence is a bound on the harm.

**The bound is a share of the others' commits.** A cap on paths alone fails, since a few busy files hold up everyone. A cap on time
alone fails too, since commit p99 moves once 1% of commits wait, however briefly. So an identity may delay about one commit in a thousand,
for a bounded time. Its own commits are not counted, because one identity may be a whole fleet.

## Measured

All on one heavily loaded machine, with three secured nodes. `bench/abuse`:

| Abuse | The fleet's rate | Its commit p99 |
|---|---|---|
| `reserve-tree` | 103% | 1.0 times |
| `forged-age` | 101% | 1.0 times |
| `forged-topics` | 101% | 1.1 times |

Lost time on `fleet` at high sharing and speedup 10, for four minutes, under one token that is not an admin's. Each pair ran side by side.

| Trace | Before | After |
|---|---|---|
| seed 0, 100 agents, four pairs | 19.8, 20.4, 21.6, 21.8% | 21.5, 21.7, 22.2, 22.7% |
| seed 1, 60 agents | 21.7% | 22.0% |
| seed 2, 60 agents | 20.3% | 20.0% |

A throwaway build that gave each task its own quota lost 20.9% on seed 0. Server CPU for a `peer` task was 26.1, 22.9 and 25.9 ms before,
and 26.0, 22.5 and 25.0 ms after.

## That point of lost time

The later build lost more in five of those six pairs, but four were one trace. Four more pairs on new seeds, with 64 agents on a saturated machine,
differed by -1.1, +0.6, +0.1 and +0.8 points, and their longest wait was longer in two. Timing could not settle it, so a throwaway
build put every question to the old rule and the new, side by side in one hub, during two runs of seed 0. They gave the same answer to 13,756
of 13,761. The other five were all in the run that did not record how they differed. No age was changed by its proof. So it is very likely noise.

## A larger allowance for a task that starves

With a token for each agent, the first limit starved `sweep`'s long task, which needs 16 agents to wait for 15 minutes.
So a task that the hub has seen lose twice draws on a second allowance, which grows with the time that the others work.

| `sweep` at speedup 10, for four minutes | Long tasks landed | Their aborts |
|---|---|---|
| 72 agents with one token | 1 | 4 |
| a token each, the first limit | 0 | 18 |
| a token each, two allowances: 72 agents; 200 agents | 1; 1 | 7; 4 |

A larger bucket alone is not enough. Once it is low, each attempt spends what has trickled in and loses anyway, and in the
test's model the second long task never landed. So an allowance that has run out rests until it is full. An allowance that suits
200 agents would also stop 20, so the hub estimates how many are at work, and lets about half of them wait at most.

The machine was too busy for `bench/abuse` to give a verdict. Under `reserve-tree` and `forged-age`, which never lose, 7 of 1,989 and
1 of 2,146 commits waited. With a build that took the abuser to have lost twice, 57 of 2,789 did: the fleet kept 95% of its rate, and its p99 was 3.1 times the usual.

## Losing on purpose

`bench/abuse loses-on-purpose` loses twice through the API, and then reserves the whole tree. **It misses the aim of twice the usual p99.**
The machine was busy: in one run with no abuse at all, the rate fell to 86% and p99 rose 3.1 times.

| Abused windows | The fleet's rate | Its commit p99 |
|---|---|---|
| two of 10 s, two runs | 90%; 99% | 14.4 times; 7.0 times |
| two of 60 s | 98% | just over 2.0 times |

The miss is not noise. A window of 2,000 commits has room for 20 slow ones, the two allowances begin with 29, and `sweep` needs more than 16.
The long task was kept, and the harm to small fleets was cut instead. Five hours of waiting stopped five agents for an hour, so in
a small fleet the allowance now pays for one hold. And "half" was 10 or 11 of 20, so the share is now 45%. In the tests' model:

| | Before | After |
|---|---|---|
| rate that 5, 10 and 20 agents keep in the first hour of abuse | 0, 50, 69% | 56, 78, 82% |
| the first honest task, holding 4 of 5, 5 of 10, or 16 of 40 to 200 | 16 minutes | the same |
| the second, holding 4 of 5 or 5 of 10 | 16 minutes | about two hours, as among 40 |
| the first, holding 8 of 20 | 16 minutes | about two hours |

A share of 40% starved a task that holds 16 of 40. One identity could once hold four commits for 200 s at most. That still bounds
a task that has not lost twice. It cannot bound one that has, if a task of 15 minutes is to land, so there the test allows 30 minutes.

## Left open

- An abuser that loses on purpose can move the p99 of a short window, until its first 24 commits are spent. A burst small enough to prevent that would not land `sweep`.
- A long task that needs many more than 24 agents of other identities to wait still starves. It needs an admin's token, or their name.
  Among 72 agents, one identity's long tasks must rest between times: in a run of five minutes, the second did not land.
- Whoever may write a file can still make it hot, and so defeat its reservations, or use up a holder's allowance by waiting for it.
  Two identities together can inflate each other's allowance, by committing from transactions begun long before.
