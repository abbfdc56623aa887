# Idle groups send nothing

**The problem.** A node holds hundreds of Raft groups. At one heartbeat each 100 ms, 200 groups on three nodes
exchange 8,000 messages a second to say nothing.

**Options.**

1. *Batch the heartbeats.* Fewer system calls, but each group still ticks, and makes and steps four messages.
2. *The leader tells its followers to sleep*, as CockroachDB does. It needs a flag on the wire, and care about a
   flag that is lost or overtaken.
3. *Followers never tick unless they have a reason.* Chosen. Nodes pulse to each other three times a second.
   A follower's clock runs only while it has no leader, or a read index that is unanswered. Anything suspicious
   (a request for a vote, a broken link, a command sent to it by mistake) just starts a read index, so either the
   leader answers or the ordinary timeout runs out. There is no protocol to get wrong.

**Measured**, on virtual time (`TestIdleGroupsAreSilentAndStillFailOver`): 200 idle groups send no message in a
minute, and all take writes again within 2 s of their node being cut off.

Because the node knows that the leader is dead, voters need not wait out a random timeout. They stand in turn,
200 ms apart, until one starts a new term. Liveness is counted in the node's own ticks, so a node that was paused
does not wake up and find everyone dead.

**What I got wrong.** Raft ignores a request to take over while a change of replicas is committed and
unapplied, which is exactly when a move hands over. Each such hand-over lost a second, until the follower learned
to keep the request for later. And a pulse says only that the process lives: a leader with a stalled disk would
have led for ever. A node now falls silent when one sync has taken 2 s.

## Unused links doze

**The problem.** With the groups silent, an idle node's CPU was mostly wake-ups and system calls for the pulses on its
links. `strace` showed 90 writes a second: half were pulses, and a quarter gRPC's pings.

**The first try.** A link with no message for 10 s counted time ten times slower. That gained little, because the two
ends of a link that nobody needed kept reopening each other for ever. That bug is fixed
(`TestALinkThatNoGroupNeedsClosesAtBothEnds`). Worse, the death of an idle leader went unnoticed for 9 s, which the
existing failover test caught in 8 of 20 runs.

**Chosen** (`replication/doze.go`). Links still doze, but each node keeps one awake, to its watcher: the next live node
round the ring of IDs. Whoever misses a pulse on a link that is awake raises an alarm, which spreads and wakes all links.
In `TestAnAlarmWakesDozingLinks` a leader is cut off while its links to both followers doze, and writes resume within
2 s of virtual time. Also, a server pings a silent connection after 30 s and not 10, and the steward surveys a calm
cluster every 3 s and not every second.

**Measured**, all these changes together, with 60 nodes on a quiet 32-core machine, three runs each. The median idle node
went from 1.7–1.9% of a core to 1.3–1.4% at 100,000 files, and from 3.4–4.5% to 2.5–3.0% at 2 million. There the
busiest node still takes 4.7–7.8%, and the steward 2.9–6.2%; both ranges overlap the old ones.
[collection.md](collection.md) has each run.
