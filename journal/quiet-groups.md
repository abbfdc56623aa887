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
