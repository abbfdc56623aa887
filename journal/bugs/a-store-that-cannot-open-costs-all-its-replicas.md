# A store that cannot be opened costs all its replicas, so two such stop a shard

- **Class:** lost data
- **Status:** partly fixed
- **Found by:** a reviewer who tried to break the first fixes
- **Test:** `TestADamagedManifestCostsNoGoodCopy`, `TestEitherManifestIsEnough`, `TestAClusterOutlivesTheLossOfEveryEmptyFile`, `TestAnEarlierManifestIsNotTakenForTheCurrentOne`, `TestALostMarkerThatIsPutBackLaterDoesNoHarm`, `TestAnEarlierMarkerDoesNoHarm`, `TestADamagedFileOfOptionsCostsNothing`, `TestAMissingTableCostsOnlyTheKeysInItsRange`, `TestATableThatIsCutShortCostsOnlyTheKeysInItsRange` and `TestAMissingFileOfContentsCostsNoGoodCopy` in `internal/node`, where `TestTwoStoresThatCannotBeOpenedStopTheirShards` is expected to fail; `TestASnapshotThatMeetsDamageCostsNoOtherReplica` in `internal/replication`
- **Format or protocol:** A store has a `spare-MANIFEST-*` beside each manifest, which an older version ignores. A missing `.blob` or `.sst` file is replaced by an empty one, which an older version takes for damage too. So is a table of the wrong size, which is kept as `*.wrong-size`.
- **Known issue:** Damage to a store's log, to both copies of its manifest, or to the part of a table that has the node's own records, counts as a lost disk, so two such nodes stop the shards that they share. No answer is wrong and the old stores stay in `damaged-*`, but unless you can mend one you must restore a backup.

**How it showed.** With one bit flipped in the manifest of each of two nodes, both set their stores aside, and nothing was served, though each still had every byte
of every file. With one node down, a second that had lost one table or one file of contents did the same.

**Cause.** Pebble opens a store whole or not at all, and all of a node's replicas are in one store.

**Fix.** The manifest is written twice, and a sync waits for both. If it is damaged, short or missing, the spare takes its place, and nothing is lost or set aside, on a single node too.
The two empty files that name the format and the manifest are made again, if the other files leave no doubt of what they said.
The first try took any manifest that had a spare. When the newest was lost with its spare and its marker, that opened the store by the one before, and Pebble deleted the later tables. Now only the newest has a spare.
It also numbered the new marker 1, so the lost one outranked it if someone put that back, with the same result. It now takes the manifest's own number.
A tester then put back a marker from a copy before the node had made its own, with that result again. A marker is now moved on to the newest manifest that is finished, as Pebble would have done next if a crash had left it behind.
The test of such crashes, `TestACrashBeforeAMarkerMovesLosesNothing`, showed that a simulated power cut can keep a marker and lose the name of its manifest. That name is now synced first.
A damaged `OPTIONS-*` file is removed, since Pebble needs nothing from it.
A snapshot that the store could not take in without reading a bad block is refused, before Raft has taken it.
For a table that is lost or cut short, or a lost file of contents the manifest says which keys are in doubt. An empty file stands in for it, the reads that need it fail, and the node keeps its store until its shards can spare it.

A damaged log has no fix. Let A and B each have one record that cannot be read, and let C be sound. In one history the two records held nothing that C lacks. In another they held a commit that A and B
acknowledged while C was behind. What can be read is the same in both, and to serve is right in the first and loses a commit in the second. Nothing readable says which shards the record was for, so that holds for
all of them. A replica's vote and log in a table are the same case, for that replica. Only a second copy of every write could tell the two apart, which is what the other replicas are for; so the shards stop.

Nor has the loss of both manifests. Only they say which tables there should be, and gaps in the numbers are usual. So a store that has lost only those holds the same files as one that had
a further table and has lost that too, and to open the second would serve a tree with holes in it.

To go on without just the replicas whose own records cannot be read was built and run. One bit was flipped at each of 22 places in the tables of a small node, one place at a time. As it is, the node gave up its store for 7 of them; with the change, still for 5.
Even that needed the list of its replicas handed to it, since that too is in the damaged block. And a node cannot tell which keys such a replica held, nor safely mark it as doubted, so if the disk read again it could
come back beside a new replica of the same keys. It was not kept. A second copy of the node's records, in another file, would cost a second sync for every write.

**Cost.** One more small write and sync for each flush or compaction, and none for a commit. Not measured.
