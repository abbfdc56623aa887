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

## Left open

- The later build lost more in five pairs of six, by about a point on seed 0, and its longest wait was longer in all six. The same
  build varies by two points, and no rule changed for one identity's own commits. The cause has not been found.
- An honest long task with its own identity can no longer hold up a crowd of others. It needs an admin's token, or their name.
- Whoever may write a file can still make it hot, and so defeat its reservations, or use up a holder's allowance by waiting for it.
