# `status --wait` calls it safe to stop one of two nodes

- **Class:** other promise
- **Status:** fixed
- **Found by:** a tester of the operator's tools
- **Test:** `TestItIsNotSafeToStopOneOfTwoReplicas` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** On a cluster of two nodes, `mews status --wait` exited with 0. One node was then stopped, and so was the cluster.

**Cause.** It asked whether each shard had as many replicas as there was room for, and not whether it could spare one.

**Fix.** A shard of two replicas is not safe. A sole replica still passes, since its operator has chosen to pause at every restart.

**Cost.** A script that restarts a cluster of two nodes cannot use `--wait`.
