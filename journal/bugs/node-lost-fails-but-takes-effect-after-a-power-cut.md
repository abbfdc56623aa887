# After a power cut, `mews node lost` fails but takes effect

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a tester of the fix for [a refused `node lost`](a-refused-node-lost-takes-effect.md)
- **Test:** `TestNodesAreDeclaredLostWhileTheSystemShardWaitsForThem` and `TestADeclarationThatTheSystemShardMissedIsRecordedLater` in `internal/node`
- **Format or protocol:** unchanged

**How it showed.** Six nodes lost power, and a zone of two stayed dark. The first `mews node lost` failed after 30 s, though it had taken effect, and nothing said to go on to the second.
If that zone was only cut off, the client went on to ask one of its nodes, and printed "n0 is up, so it is not lost". When the network healed, n0 stopped for good.

**Cause.** Having spread the mark, which nothing takes back, the asked node waited for the system shard to record it. That shard was waiting for the other missing node. The client took the silence as a reason to ask elsewhere.

**Fix.** Once the node has stored the mark and told the others, it gives the system shard two seconds, and then reports success. It keeps trying to have the mark recorded for as long as it runs.
In case it is restarted first, a node that is asked to admit a new member under a lost one's name has the mark recorded before it does; otherwise the newcomer would get the lost ID, and exit.
The client allows each node ten seconds for this call instead of five, because a node may wait up to five times for silent peers.

A client that gives up during the call, by a short `--timeout` or a network that changes, still cannot know whether it took effect. `mews status` tells.

**Cost.** The command takes five seconds longer if the first node that it asks is silent. To join under a lost node's name takes one more write to the system shard.
