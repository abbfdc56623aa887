# A machine that is put back with its memory vouches for itself

- **Class:** lost data
- **Status:** partly fixed
- **Test:** `TestAPeerCatchesAMachineThatWasPutBackWithItsMemory` and `TestANodeThatAlwaysAsksSurvivesBeingPutBackWithItsMemory` in `internal/replication`, where `TestAMachinePutBackWithItsMemoryBesideAPeerThatSawNothing` is expected to fail
- **Format or protocol:** as for [a directory that has run elsewhere](a-directory-that-ran-elsewhere-is-trusted-at-home.md); `mews node` gains `--always-ask-peers`
- **Known issue:** A machine that is put back to a snapshot of its disk and memory can lose commits, if it then reaches only a peer that has been down since the snapshot or that missed them. Reboot it or empty its directory first, or run nodes with `--always-ask-peers` and stop `mews` before each snapshot.

**How it showed.** B was stopped, and its directory and `/dev/shm` were saved. It ran again, and committed with A while C was down. With both put back, B and C served the old tree, and overwrote A.

**Cause.** The count of synced writes went back with the disk, so the two agreed.

**Fix.** Peers now remember each run of a node. Any that has heard of a run after the snapshot contradicts the count, and so does a leader that counts on entries which the node lacks. That covers the case above.
It does not cover a peer that has heard nothing since the snapshot. What B and C hold is then the same as after a plain restart of B beside a dead A, so one rule must serve both.

I built the rule that is safe, in which every start asks every peer, and ran the tests with it as the default. It breaks two promises of the operations guide: that `mews` may be restarted while a node or a zone is down,
and that a lone node needs no person after a restart. A crash of the process would then stop shards for as long as the outage lasted, or until someone declared nodes lost that were not, which cannot be undone.
To ask just one peer does not mend that: any two starts from one snapshot must ask the same one, and it may be the one that is down. So the rule is a setting, `--always-ask-peers`.
A snapshot of a running process has no start at all, and nothing in the node can see it.

**Cost.** None by default. With the setting, every restart is like a reboot.
