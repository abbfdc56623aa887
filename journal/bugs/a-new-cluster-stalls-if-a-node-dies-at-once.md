# A shard of a new cluster stalls if a node dies just after `mews init`

- **Class:** crash or hang
- **Status:** fixed
- **Found by:** a test that failed now and then
- **Test:** `TestANewClusterCanLoseANodeAsSoonAsItIsFounded` in `internal/node`. It depends on a race: without the fix it failed in 2 runs of 48, on a busy machine
- **Format or protocol:** unchanged

**How it showed.** `TestStatusDoesNotAdviseGivingUpTheOnlyCopyOfACommit` stops a node within a second of founding its cluster. Once, on a very busy machine, the tree then had no leader for 30 s, with two nodes of three up.

**Cause.** A founder's replicas start as they do after a reboot, and take no part until they have heard from every other voter. `mews init` returned once each shard had a leader, for which two replicas are enough.
In 2 of about 480 foundings the third was still waiting then. That fits the log of the stall, which did not itself come again.

**Fix.** `mews init` also waits until every voter takes part.

**Cost.** It may take a tenth of a second longer.
