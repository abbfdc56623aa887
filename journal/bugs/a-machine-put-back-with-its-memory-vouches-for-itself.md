# A machine that is put back with its memory vouches for itself

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** the outside review of 6c829ff
- **Test:** `TestOtherMembersCatchAMachineThatWasPutBackWithItsMemory`, `TestAPeerCatchesAMachineThatWasPutBackWithItsMemory`, `TestRestartsDoNotHideThatAMachineWasPutBack`, `TestARegistrarThatMayHaveForgottenDoesNotCount` and `TestANodeThatAlwaysAsksSurvivesBeingPutBackWithItsMemory` in `internal/replication`, where `TestAMachinePutBackWithItsMemoryBesideAPeerThatSawNothing` and `TestAMachinePutBackWithItsMemoryBesideARegistrarThatHasForgotten` are expected to fail
- **Format or protocol:** as for [a directory that has run elsewhere](a-directory-that-ran-elsewhere-is-trusted-at-home.md); peers gain the call `Register`, whose answer names the registrar's own run, a store lists its node's last 256 runs, and `mews node` gains `--always-ask-peers`
- **Known issue:** A machine that is put back to a snapshot of its disk and memory can lose commits that one of its peers missed, if `mews` was running in the snapshot, if the cluster lacks three zones of two nodes each, or if another machine is put back with its memory too. Reboot it or empty its directory first; or stop `mews` before each snapshot, and use `--always-ask-peers`.

**How it showed.** B was stopped, and its directory and `/dev/shm` were saved. It ran again, and committed with A while C was down. With both put back, B and C served the old tree, and overwrote A.

**Cause.** The count of synced writes went back with the disk, so the two agreed.

**Fix.** Peers now remember each run of a node. Any that has heard of a run after the snapshot contradicts the count, and so does a leader that counts on entries which the node lacks.
The first try compared only with the node's last run, so one more restart of the old disk hid the run that it had missed. The node now keeps a list.

That leaves a peer which has heard nothing since the snapshot. Two runs that start from one snapshot are alike, so the second learns of the first only if both must hear from some one node.
A restarted node therefore stays silent until a majority of its *registrars* have the run on disk. They are the three longest-standing other members of each zone, and any two majorities share one.
With two nodes or more in each of three zones, a majority is left when a zone is down, so this is the default there. Registrars that have been declared lost do not count, which is again an operator's word.

A tester then emptied the one registrar that two majorities shared, on six nodes and on nine. A node now keeps its registrars' incarnations, and opens a link for a while if no shard brings them. To ask by a call was tried first, and left every idle node with more connections than `TestAnIdleNodeDoesNotCollectConnections` allows.
One whose epoch is not what the disk had at the start has been emptied, put back or rebooted since, and counts as silent until all have answered. If the node has run since, the registrar knows of every later run, and counts again.
To have the emptied registrar fetch what it lost from the others was not needed, and would have made a node that joins wait for a zone.
A registrar that the node had not yet reached when it stopped, as in the first second after a join, is taken to remember; the cluster was then as good as one node smaller.

Three cases are left.

- *A cluster in which one zone has half of a node's registrars.* Take three nodes. If B may go on with A alone, and from the same disk with C alone, the first run may take A and the second C, and the commit is lost. Two fixes were built and run.
  - Asking every peer at each start. Then `mews` could not be restarted while a zone is down, nor a lone node without a person. It is the setting `--always-ask-peers`.
  - One registrar, named on the disk, and changed for another whenever it falls silent. That caught the old snapshot in 30 runs of 30, and a restart worked in 30 of 30 if the zone had gone down first.
    But a node that was already down cannot choose again. When one node was stopped, a second was then lost, and the first came back, the shard stayed stopped in 3 of the 6 orders, with a majority of sound disks running and no machine rebooted.
    No choice does better, since a disk that is safe can go on with only one of its two peers. It also failed `TestARestartDoesNotWaitForAZoneThatIsDown`: the guide promises that `mews` may be started while a zone is down. It was taken out.
- *A registrar that is put back with its memory too.* With first one zone down and then another, the two majorities share only B's neighbours.
  No fix is possible. The two zones that are up hold just what they would had B's been stopped and started while the third was down, and then they must serve.
- *A snapshot of a running process.* No fix is possible, as it has no start at which to ask. In one history C is down, B is paused, and A dies. In the other B runs on from that moment, commits with A, and is put back.
  B and C hold the same in both, memory included. To refuse both is never to go on with two nodes of three after one of them has been away, which is what replicas are for.

**Cost.** Where a node has registrars, a restart takes two more rounds of calls and up to a tenth of a second, and waits while half of them are down: with six nodes, that is a zone and one node more. While any is down, those that were rebooted or emptied while the node was stopped count as down too. `mews status` names the ones to bring back or declare lost.
With the setting, every restart is like a reboot. Not measured.
