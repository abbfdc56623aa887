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

`bench/abuse` on nodes of two cores has so far run only on a machine with three to five times more runnable threads than cores, where the control
with no abuse moved the rate by 21%. There no node died, but the fleet kept only 66 to 105% of its rate, and its commit p99 grew by 2.6 times or more under
`connections`, `million-reads`, `revoked-search` and `huge-request`. The aim of 90% and twice the p99 is not yet shown. The share of a quarter is a guess, to be tuned on a quiet machine.

## What is left out

Time is charged when a piece of work ends, so one long piece keeps a core until then. Applying Raft entries, and TLS, are charged by estimate.
A flood of calls that each cost under 0.5 ms is shared out only by the gates. Idle connections are not charged to anyone.
