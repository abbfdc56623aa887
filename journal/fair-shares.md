# Sharing a node's memory and CPU

**The problem.** A node decoded a request before it looked at its size or its sender's rights, forgot a reply once the handler had
returned, and told clients apart by connection. So 64 MiB of empty reads killed a node of 4 GiB, as did eight valid commits of a million
reads; 1,500 unread listings pinned 4 GB; and whoever opened most connections got most of the CPU.

## Memory

- **Requests are read from gRPC's transport stream.** The server has one size limit, and buffers a whole message before any interceptor
  or codec sees it. Reading the five-byte header ourselves gives a limit for each method and caller, and a charge for each MiB before it is read.
  This leans on two exported methods of a type internal to gRPC. If an upgrade takes them away, every test of a call fails.
- **Elements are counted before decoding,** since two bytes on the wire become about a hundred in memory.
- **A reply is charged until gRPC hands its buffer back** to the pool, which is the only sign that it has been written. gRPC does not do that
  for a broken connection, so closing one ends its charges.
- **JSON calls no longer go through a loopback connection.** It made two more copies of each request, and hid who was calling.
- **An identity may hold twice what is still free.** A fixed quota would be too small for a fleet that shares a token, or too large
  for ten abusers. This rule, from network switches, needs no count of who is active.
- **Large requests take turns.** Reserving the announced size would let a slow sender pin room that it has not paid for.
  So an upload is charged as it arrives, waits for nothing while half read, and is cut off if it is slow and another needs the room.

On three nodes limited to 4 GiB each, 64 MiB of empty reads as JSON now peak at 179 MiB, and eight commits of a million reads at once all land, at a peak of 813 MiB.

## CPU

Weights guessed from a request say little: one swap takes a microsecond or a second, depending on the file. Elapsed time is no better, since it
counts waits, and on a busy node would put everyone in debt. So work is measured by its thread's clock, on the node that does it, and
requests between nodes carry the identity. Work under 0.5 ms is free, and nothing is measured while one identity has the node to itself.

A commit that has laid its intents is charged but never held up. Otherwise an identity could run up a debt on purpose, and then make others wait behind its intents.

The first version refused at once when an identity's wait would be long. An abuser that never backs off then drew 51,000 refusals in 20 s, and one with a revoked token 220,000,
which cost as much as the work that was refused. Now refusals of heavy work come after the wait, and a connection gets 100 refusals of its token a second.

Scans first shared a gate with plain reads. One that a replica held back kept its place there, so an abuser's waiting blocked everyone's reads. They now have their own.

### Long work rests as it goes

Time was first charged when a piece of work ended, so one long piece kept a core until then. Go has no priorities. But long work already asks its
context whether the caller has gone, so it is now charged there, each millisecond, and sleeps there if its identity is over its share.
That covers decoding, planning, validation, swaps, scans and searches at once. Chunks and commits are also charged an estimate of what the replicas do with them.

- **Threads at low priority** were not tried. The collector stops the world, so a starved thread would hold up all the others.
- **Twice as many threads as cores,** so that the kernel would share them, helped `million-reads` (p99 1.1 times) and little else (2.5 to 6.8).
- **The share.** In single runs, `globs-retry` raised p99 3.2 to 5.7 times at a quarter of the idle cores, 1.3 at an eighth and 1.1 at a sixteenth.
  A sixteenth did nothing for `swap-checks` or `connections`, so it is an eighth.
- **A small share hurt the victim.** The fleet has one identity, and its own heavy work went over the share as soon as anyone else called: p99 grew 21 times under `poison`.
  So each call now earns its identity 0.2 ms more, up to half of the cores. Heavy work that is a small part of what an identity does is not slowed.
- **A commit of a million reads missed its deadline** at an eighth of two cores. So a request that has its turn among the large ones gets 0.4 of a core.

## Measured

`bench/abuse -cores 2 -agents 160`, on virtual machines of 8 cores whose speeds differ. The one core that is left for the fleet cannot drive the usual 400 agents.
So a window has about 720 commits, and p99 is the eighth slowest. Each cell is the share of its rate that the fleet kept, and the growth of its p99.
Bold is a miss. A star marks a run that also fails because the quiet fleet made under 36 commits a second.

| Abuse | Before | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|---|
| `huge-request` |  | 95%, 1.5 | 101%, 0.9 | 100%, 0.7 | 99%, 1.7 \* |
| `globs-retry` | **96%, 2.6** | 98%, 1.6 | **99%, 2.4** \* | **96%, 2.1** | 97%, 1.7 |
| `deep-paths` | **71%, 11.7** | 94%, 1.1 | 99%, 1.1 | 96%, 1.6 | 98%, 1.4 |
| `million-reads` | **98%, 2.1** | 102%, 1.7 \* | 102%, 1.8 \* | **96%, 2.2** \* | 97%, 1.3 |
| `unread-lists` |  | 98%, 1.6 | **92%, 2.2** | 97%, 1.3 \* | 98%, 1.4 |
| `swap-checks` | **95%, 3.7** | 98%, 1.8 \* | **99%, 2.4** | 99%, 1.9 \* | **95%, 3.4** |
| `revoked-search` | **92%, 5.7** | 98%, 1.2 \* | 97%, 0.9 | 98%, 1.2 | 101%, 1.3 |
| `connections` | **91%, 7.1** | 98%, 1.9 | 98%, 1.9 | **96%, 2.2** \* | **94%, 2.5** \* |
| `chunks` |  | 96%, 1.5 | 98%, 1.9 | 100%, 1.1 \* | **97%, 2.3** |
| `reserve-tree` |  | **97%, 2.1** | **98%, 5.8** \* | **99%, 7.3** | **99%, 2.0** \* |
| `forged-age` |  | 98%, 1.2 \* | 96%, 1.1 | 97%, 1.5 \* | 99%, 1.3 |
| `forged-topics` |  | 100%, 1.1 \* | 99%, 1.0 | 100%, 1.3 | 104%, 1.1 \* |
| `poison` |  | 98%, 1.5 | **94%, 2.2** | 96%, 1.8 | **100%, 2.5** \* |
| `none` | 96%, 1.3 | 100%, 1.6 \* | 100%, 1.4 \* | 100%, 1.1 \* | 97%, 1.0 |

**The aim is met for the rate, and not for p99.** In all 52 abused runs the fleet kept 92% or more, no answer was wrong, no node died, and each abuser that must be named was.
But p99 more than doubled in 15, and only 25 passed outright. Before, with 400 agents, `chunks` left the fleet 53% of its rate at 27 times the p99, and was not named.

The causes of the misses are inferred, and none has been confirmed:

- `reserve-tree` may delay five commits by design, which is nearly 1% of so few. With 400 agents, on a saturated core and before this change, it gave 1.3.
- `poison` commits 300 to 400 times a second. Each call is cheap, so none is charged, and together they take two of the six cores.
- `swap-checks` spends about half of its time on opening a file of 15 MiB. It and `connections` also cause refusals, handshakes and garbage, which are not charged.
- Each chunk of 1 MiB holds up the log that commits share, however rarely it comes.

**On one quiet machine of 32 cores,** with the default 400 agents and two cores a node, the set ran twice, half of it on each half of the machine.
The fleet kept 95% of its rate or more in all 26 abused runs, and 25 passed. The one miss was `globs-retry`. These runs came before `loses-on-purpose` was written.

| Abuse | Growth of commit p99 | Abuse | Growth of commit p99 |
|---|---|---|---|
| `huge-request` | 0.9, 1.1 | `connections` | 1.6, 1.4 |
| `globs-retry` | **2.5**, 1.6 | `chunks` | 1.6, 1.2 |
| `deep-paths` | 1.1, 0.6 | `reserve-tree` | 1.8, 1.6 |
| `million-reads` | 1.3, 1.8 | `forged-age` | 1.1, 1.2 |
| `unread-lists` | 1.2, 1.0 | `forged-topics` | 0.9, 1.5 |
| `swap-checks` | 1.8, 1.6 | `poison` | 0.8, 1.6 |
| `revoked-search` | 1.0, 0.9 | `none` | 0.9, 1.1 |

**What an honest agent pays,** beside the fleet of 160:

| Work | Before | After |
|---|---|---|
| `grep` of the root, for text and for an expression | 1 s, under 1 s | under 1 s, 3 s |
| importing 99,000 tiny files, and renaming them in one commit | 10 s, 3 s | 11 s, 4 s |
| importing 176 MiB | 3 s | 46 s |
| commits of a million reads, one after another | not timed | 2 in 35 s |

The import pays most. Its share grows with the node's cores, and it is not held back when nobody else is calling.

## What is left out

A flood of calls that each cost under 0.5 ms is shared out only by the gates, and earns its sender a larger share. Idle connections, handshakes and garbage
collection are not charged to anyone. Decoding JSON does not rest. Identities that are all over their shares still leave cores idle.
A costly search of one very large file can now run out of time on a small, busy node.
