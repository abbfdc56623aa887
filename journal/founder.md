# A node that cannot know whether it is alone

**The problem.** A cluster grew from one node to four, and the founder was rebooted on a copy of its disk from when it was alone.
It waited 5 s for a member to call, took the silence for proof, served the old tree, and acknowledged commits that the real cluster never
had. The docs stated this as a limit. But it took no partition: it was enough that the founder had been removed, so that nobody called it.

**What can be known.** Such a disk is the same, byte for byte, as that of a node that has stayed alone. Another node can show that a shard
has gained voters. Nothing can show that it has not, so the knowledge must come from a person, beforehand or afterwards.

| Option | Why not, or why |
|---|---|
| Wait longer | A partition lasts longer still. |
| Serve once every `--join` address says that it is blank | They may have been wiped, or replaced, while the cluster lives on elsewhere. |
| Serve once every member on the disk has answered | This was the rule for a disk that knew of other members, and I first meant to keep it. But a member that was away while the shard grew on later nodes answers truthfully, and knows nothing. |
| Let no shard grow until the second node has recorded it | It would mend that rule, but it is a new protocol, for a state that lasts seconds. |
| **A person says so** | Chosen: `mews init --single` beforehand, which forbids growth, or `mews node confirm` afterwards, which holds for one process. |

**The cost.** A lone node founded without `--single`, or a founder that reboots before its shards have a second voter, needs one command.
A drain never takes a shard back to one voter, so a grown cluster is not affected.

**The rest of the family.**

- *A copy from when a shard had two voters* needs nothing new. The other voter had to acknowledge the third, so it names that one as someone to ask.
- *A copy from before `init`* is a blank node, which never founds a cluster by itself.
- *An old copy without a reboot* used to be refused at the start. Now it waits like any other, and so rejoins when a member calls.
  Only a single node still refuses, since nothing else would stop it.

**What the count of synced writes cannot see** is a second life of the same node: a directory that was copied to another machine and run
there, and then started again on the first, which has not been rebooted. That is so for any node. I thought that only asking the peers at every restart would catch it, but [they can remember it](bugs/a-directory-that-ran-elsewhere-is-trusted-at-home.md).

## A stall that the test found later

In 1 to 2% of loaded runs the restored founder never came back. A voter had called it before any survey did, so it learnt that its shards had
grown and ceased to be unconfirmed. But it had no address for the other voters that it had to ask, and the one member that it knew was as far behind.
A node that needs a stranger and cannot reach the system shard now also asks whoever last called it. With 168 such clusters at once, stalls fell from 29 of 336 to none.
