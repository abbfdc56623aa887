# A spare node waits for a dead registrar

- **Class:** crash or hang
- **Status:** open
- **Found by:** the simulation, seed 50759
- **Test:** `TestAdviceNamesTheNodeThatASpareWaitsFor` in `internal/service/placement`; `TestASpareNodeWaitsForADeadRegistrar` in `internal/replication` is expected to fail
- **Format or protocol:** a node's description of itself gains the nodes that it awaits, which an older version ignores
- **Known issue:** A restarted node with no replicas may take none while another node is down, if a third was rebooted while it was stopped. If it is the only spare, shards stay under-replicated. Nothing is lost, and `mews status` names the node to bring back or declare lost.

**How it showed.** Of four nodes, one had no replicas. While it was stopped, a second was rebooted and a third destroyed. The spare then took no replica, so the third's shards were never repaired.

**Cause.** A restarted node waits for a majority of its [registrars](a-machine-put-back-with-its-memory-vouches-for-itself.md), and one that has been rebooted counts as silent until all have answered.
Only replicas said what they waited for, so with none, `mews status` did not name the wait.

**What was done.** Status now names the spare, the node that it waits for, and what to do.

**Why it is open.** Two fixes were weighed, and neither was built.

- To exempt a node with no replicas is unsafe. It may have been put back to a time before it had any, and others count on it as a registrar for as long as its epoch is the same.
- To let it begin a new epoch, as a reboot does, would be safe. But it then counts as silent for every node that was stopped meanwhile, so a node that has replicas could wait where today it serves.

**Cost.** None.
