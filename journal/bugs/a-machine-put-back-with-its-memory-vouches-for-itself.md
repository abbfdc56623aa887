# A machine that is put back with its memory vouches for itself

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestOtherMembersCatchAMachineThatWasPutBackWithItsMemory`, `TestAPeerCatchesAMachineThatWasPutBackWithItsMemory`, `TestRestartsDoNotHideThatAMachineWasPutBack` and `TestANodeThatAlwaysAsksSurvivesBeingPutBackWithItsMemory` in `internal/replication`, where `TestAMachinePutBackWithItsMemoryBesideAPeerThatSawNothing` is expected to fail
- **Format or protocol:** as for [a directory that has run elsewhere](a-directory-that-ran-elsewhere-is-trusted-at-home.md); peers gain the call `Register`, a store lists its node's last 256 runs, and `mews node` gains `--always-ask-peers`
- **Known issue:** A machine that is put back to a snapshot of its disk and memory can lose commits that one of its peers missed, if `mews` was running in the snapshot or some zone has only one node. Reboot it or empty its directory first; or stop `mews` before each snapshot, and in a small cluster use `--always-ask-peers`.

**How it showed.** B was stopped, and its directory and `/dev/shm` were saved. It ran again, and committed with A while C was down. With both put back, B and C served the old tree, and overwrote A.

**Cause.** The count of synced writes went back with the disk, so the two agreed.

**Fix.** Peers now remember each run of a node. Any that has heard of a run after the snapshot contradicts the count, and so does a leader that counts on entries which the node lacks.
The first try compared only with the node's last run, so one more restart of the old disk hid the run that it had missed. The node now keeps a list.

That leaves a peer which has heard nothing since the snapshot. Two runs that start from one snapshot are alike, so the second learns of the first only if both must hear from some one node.
A restarted node therefore stays silent until a majority of its *registrars* have the run on disk. They are the three longest-standing other members of each zone, and any two majorities share one.
With two nodes or more in each of three zones, a majority is left when a zone is down, so this is the default there. Registrars that have been declared lost do not count, which is again an operator's word.

Two cases are left.

- *A cluster in which one zone has half of a node's registrars.* Take three nodes. The operations guide promises that `mews` may be restarted while a zone is down. So B must be able to go on with A alone, and with C alone.
  But the first run may then take A and the second C, and the commit is lost. No rule keeps both promises, and no other mends that: a node may declare nothing lost that is only away.
  Asking every peer at each start was built, and tried as the default. It also broke the promise that a lone node needs no person after a restart. It is the setting `--always-ask-peers`.
- *A snapshot of a running process.* It has no start at which to ask. To itself and to C it is a process that was paused, beside an A that has died, and the loss of one node must be survived. No setting helps.

**Cost.** Where a node has registrars, a restart takes two more rounds of calls and up to a tenth of a second, and waits while half of them are down: with six nodes, that is a zone and one node more. `mews status` names them.
With the setting, every restart is like a reboot. Not measured.
