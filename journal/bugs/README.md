# Bugs

A review of commit 6c829ff found the commit protocol sound, and over a hundred bugs around it. This folder has a file for each, and for
those found while fixing them. Those that remain are also in the [README](../../README.md#known-issues).

## Upgrading from 6c829ff

Each bug's file says which format or protocol its fix changed. Together they come to this:

1. **End every mount and `mews run` first.** The mount's socket has moved into `$MEWS_HOME`, and a new `mews commit` refuses beside an old mount.
   Open transactions need nothing.
2. **Stop every node, and then start the new version on all.** The peer protocol is now 7. There is no rolling upgrade from 5, nor from the 6 of f24c1f1: nodes of two versions count each other as down. Stores, tokens,
   backups and layers are read as they are. Install the new `deploy/mews.service`.
3. **Upgrade clients after nodes.** A node now refuses a gRPC request with a field that it does not know, and an old node
   may keep a new client's stuck commit waiting for 15 minutes. An old client ignores the new `confirmations` of `Begin` and `released` of `Listen`,
   so its exports do not stop after a confirmation once the retention time has passed, and it may reserve again after `mews release` and a restart.

An import now lists the repositories inside the one that it loads. Import again to have the outer `.gitignore` [stop at them](an-outer-gitignore-keeps-an-inner-repositorys-files-local.md),
but first give each its own rules for files such as `.env`, or a run in it will commit those that it writes.

Three more things on disk gain a field, and need nothing from you. An export's note counts confirmations. A layer's index ties a database's log to the database, once a task has opened that log, and says which files the last task edited.
A replica's record may say that it has [dropped its state](a-split-beside-two-damaged-nodes-stops-the-new-shard.md). An older version would serve such a replica, so never start one on a store that `mews status` calls damaged.

**Going back is not supported**, so take a backup first. An older version may open the store, but after a second upgrade and a reboot every node then takes its own disk for an old copy.
[Operations](../../docs/operations.md#versions) says what to do instead, and how to recover.

Some things that used to pass in silence now need a word from you:

| If | Then |
|---|---|
| a command in `mews run` leaves a server running, as with `server &`, or a daemon that changes files which are not ignored | name it with `--server` |
| you resume an agent's conversation that began under the old version, fork one, or rewind one past a notice | give `--resume-anyway` |
| an agent's hooks are turned off | give `--harness none`, or it lands nothing |
| an MCP client replaces a file | it must have read that file through this server |
| the first `export --git` goes to a branch that has moved since the import | it stops, unless given `--overwrite` |
| the first `export --git` would remove a file that an older version imported | it stops, unless given `--overwrite` |
| a lock file has changed since its packages were installed | install again, or a `--verify` that uses them is refused |
| two of a shard's three nodes are put back from copies | it may stop; `mews status` says how to go on from the third |
| a node is drained or removed while another is down | it waits until that one is back, or declared lost |
| two nodes are drained at once, and their zone can spare only one | one or both are refused; run one again |
| `export --git` makes a new branch, in a repository that has neither the imported commit nor an earlier export, and would change or remove a file | it stops; fetch that commit, or give `--overwrite` |
| a node has been confirmed since the last `export --git` (or ever, if an older version made that), the retention time has passed, and the tree has changed | it stops once, unless given `--overwrite` |
| `export --git` to a new branch would bring back what git has removed or reverted, or keep what agents have taken back since a squash or a rebase | it stops, unless given `--overwrite` |
| an import cannot read the commit of `HEAD`, as in a repository that borrows its objects by a relative path | it loads the files and exits with 1, unless given `--no-history` |
| a commit over HTTP or gRPC has a read with a `query` | give it `how: "SEARCH"`, or the commit is refused as `invalid` |
| `git add -f` in a mount names a directory or a pattern that may have ignored files | it is refused; change the ignore rules, or name the other files |
| `--verify` uses an ignored SQLite or DuckDB database whose log is stale | give `--verify-with`, or it goes without both |
| a database in the tree has an ignored log, and another commit changes that database | the log is removed, and mews says where its copy is; close a database before the task ends |
| Claude Code exits before its own `ScheduleWakeup`, or a forked skill that is its whole prompt ends with a job running | the work is kept, and does not land |

## What the fixes cost

`bench/run 3 --workload fleet --duration 60s` and `--workload peer --duration 20s` on 32 cores, in three alternating runs of each commit:

| | 6c829ff | 6de0ee0 |
|---|---|---|
| `fleet`: agents' lost time | 6.5, 7.0, 6.9% | 7.4, 6.8, 7.4% |
| `fleet`: commit p50 | 8.4, 8.6, 8.3 ms | 11.1, 10.0, 11.1 ms |
| `fleet`: commit p99 | 19.1, 20.5, 22.1 ms | 27.0, 24.0, 26.8 ms |
| `peer`: server CPU a task | 15.4, 16.3, 14.0 ms | 17.7, 17.6, 16.3 ms |
| `peer`: commit p99 | 19.2, 23.2, 19.8 ms | 24.1, 29.3, 72.7 ms |

So a commit takes about 2.5 ms longer. The likely cause is [a second sync](a-power-cut-hides-an-old-directory.md) for each write of the log, though that was not measured alone:
at 9d888ea, before it, `fleet`'s commit p99 was 22.0, 20.8 and 19.8 ms, against 21.4, 19.5 and 18.7. Another set of `peer` alone, at 1e48baa, had a p99 of 26.7, 26.5 and 73.2 ms
against 19.4, 19.9 and 21.7, and no more CPU. Neither workload has tasks that search, or a mount.

The same at 42335cfe, on a host that was busy during the first two pairs:

| | 6c829ff | 42335cfe |
|---|---|---|
| `fleet`: agents' lost time | 9.2, 8.5, 7.4% | 9.2, 8.2, 7.5% |
| `fleet`: commit p50 | 12.2, 10.6, 9.4 ms | 14.2, 12.9, 11.9 ms |
| `fleet`: commit p99 | 32.1, 25.7, 22.2 ms | 35.8, 30.1, 31.7 ms |
| `peer`: server CPU a task | 21.8, 19.0, 18.0 ms | 19.6, 19.5, 20.0 ms |
| `peer`: commit p99 | 27.6, 23.5, 23.8 ms | 32.1, 30.5, 92.0 ms |

And at e2bd5365:

| | 6c829ff | e2bd5365 |
|---|---|---|
| `fleet`: agents' lost time | 6.9, 7.7, 7.6% | 7.0, 7.9, 7.5% |
| `fleet`: commit p99 | 20.2, 25.4, 24.4 ms | 25.7, 29.6, 31.6 ms |
| `peer`: server CPU a task | 14.7, 17.2, 16.1 ms | 17.9, 18.2, 15.2 ms |
| `peer`: commit p99 | 20.7, 26.5, 24.9 ms | 27.3, 28.5, 55.2 ms |

In each of the four sets, one `peer` run after the fixes had a p99 of over 55 ms. The cause has not been found.

Two of three nodes that are both put back from copies may now [stop their shards](two-old-disks-stop-a-shard-beside-a-sound-third.md), even if the third has every commit.

`--verify` now rebuilds in full with tools that go by times, such as make: see [what that costs](verify-passes-on-stale-products.md).

Those workloads do not meet most of the later fixes. Beside what needs a word from you, these are their main costs:

- A split is put off beside [a damaged node](a-split-beside-two-damaged-nodes-stops-the-new-shard.md), or while [it would not fit](a-split-of-a-long-history-fills-every-disk.md), and that shard stays large meanwhile.
- A node with under a gigabyte or so free [catches up more slowly](a-node-that-catches-up-fills-its-disk-and-cannot-start.md), even if its shard is waiting for it.
- A very large commit stays for [about 6 s instead of 1](a-large-rename-is-given-up-on-a-busy-node.md) on a node that is both cut off and overloaded.
- While over a thousand files [wait to be folded](files-waiting-to-be-folded-have-no-bound.md), others with few patches are left as they are, and are somewhat slower to read.
- A mount waits while it [copies the ignored files](a-command-of-mews-destroys-ignored-files.md) that a command such as `mews rm -r` displaces.
- Copies of the [logs of databases in the tree](rows-in-the-log-of-a-database-in-the-tree-are-lost.md) take room beside the layers.
- A task that comes upon [the log of a database in the tree](a-stale-log-undoes-a-commit-to-a-database-in-the-tree.md) relies on that database.
- Claude Code hears no news [while a workflow runs](the-tree-moves-under-a-workflow.md), and Codex takes one more turn if it stops before its [script](a-codex-script-is-cut-off-and-half-lands.md) or its [goal](half-lands-before-a-scheduled-prompt-or-a-goals-next-turn.md) has ended.

## Every bug

386 are fixed, 34 partly, and 19 not at all. Each file has who found it, the cause, the fix and what that cost.

### Lost data

| Bug | Status | Test |
|---|---|---|
| [`mews mv`, `mews rm` and `mews append` destroy ignored files without a word](a-command-of-mews-destroys-ignored-files.md) | **partly fixed** | `TestTheCommandsOfARunKnowOfItsIgnoredFiles` |
| [`mews commit` falls between the files of a job, and lands half of it](a-commit-falls-between-the-files-of-a-job.md) | **partly fixed** | `TestACommitBesideAJobLandsAllOfItOrNothing` |
| [A job that has left its session is taken for a daemon, and cut off with exit 0](a-detached-job-is-taken-for-a-daemon.md) | **partly fixed** | `TestAJobThatIsCutOffRefusesTheCommit` |
| [A directory that has run on another machine, or still does, is trusted at home](a-directory-that-ran-elsewhere-is-trusted-at-home.md) | **partly fixed** | `TestADirectoryThatHasRunElsewhereIsNotVouchedForAtHome` |
| [A machine that is put back with its memory vouches for itself](a-machine-put-back-with-its-memory-vouches-for-itself.md) | **partly fixed** | `TestOtherMembersCatchAMachineThatWasPutBackWithItsMemory` |
| [A task that moves a directory, and does not land, loses the ignored files in it](a-move-that-does-not-land-loses-ignored-files.md) | **partly fixed** | `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` |
| [A run in a submodule deletes what the outer repository ignores](a-run-in-a-submodule-deletes-what-the-outer-repository-ignores.md) | **partly fixed** | `TestARunInAnInnerRepositoryLeavesWhatTheOuterOneIgnores` |
| [A single node serves an old copy after a reboot](a-single-node-serves-an-old-copy-of-its-machine.md) | **partly fixed** | `TestASingleNodeNoticesAnOldDirectoryAfterAReboot` |
| [A stash drops a moved file that only mews ignores](a-stash-drops-a-moved-file-that-only-mews-ignores.md) | **open** | `TestAMovedFileThatOnlyMewsIgnoresLandsFromAStash` |
| [A store that cannot be opened costs all its replicas, so two such stop a shard](a-store-that-cannot-open-costs-all-its-replicas.md) | **partly fixed** | `TestADamagedManifestCostsNoGoodCopy` |
| [An ignored file that a failed task has edited is dropped as a stamp](an-edited-ignored-file-is-dropped-as-a-stamp.md) | **partly fixed** | `TestAnEditedFileThatGoesAsAStampIsCopied` |
| [An outer `.gitignore` keeps an inner repository's files local](an-outer-gitignore-keeps-an-inner-repositorys-files-local.md) | **partly fixed** | `TestAnOuterRepositorysIgnoreRulesStopAtAnInnerOne` |
| [One old disk loses a commit after a former voter is erased](one-old-disk-loses-a-commit-after-a-former-voter-is-erased.md) | **partly fixed** | `TestNoVoterIsAddedBehindTheBackOfOneThatStays` |
| [Rows that are only in the log of a database in the tree are lost](rows-in-the-log-of-a-database-in-the-tree-are-lost.md) | **partly fixed** | `TestRowsInTheLogOfADatabaseInTheTreeAreNotLost` |
| [A background job is cut off, and part of its work lands with exit 0](a-background-job-is-cut-off-and-half-lands.md) | fixed | `TestAJobThatIsCutOffRefusesTheCommit` |
| [A backup that holds a file over the limit restores nothing](a-backup-with-a-file-over-the-limit-restores-nothing.md) | fixed | `TestAFileOverTheLimitIsNamedAndAllElseIsRestored` |
| [A bare rename passes for an edit that was set aside](a-bare-rename-passes-for-an-edit-that-was-set-aside.md) | fixed | `TestScripts/set-aside` |
| [A burst of large appends leaves a file that nobody can read](a-burst-of-appends-leaves-an-unreadable-file.md) | fixed | `TestABurstOfLargeAppendsIsFoldedAsItComes` |
| [A Codex script is cut off, and half of it lands](a-codex-script-is-cut-off-and-half-lands.md) | fixed | `TestCodexStopsWithSomethingStillToCome` |
| [A git commit during an import is undone by the first export](a-commit-during-an-import-is-undone-by-the-first-export.md) | fixed | `TestAFirstExportUndoesNothingThatWasCommittedDuringTheImport` |
| [`mews commit` lands a file that is being written, as an empty one](a-commit-from-outside-lands-an-empty-file.md) | fixed | `TestACommitFromOutsideLandsOnlyWholeFiles` |
| [A container's own uptime turns the fence off](a-containers-uptime-turns-the-fence-off.md) | fixed | `TestTicksDoNotGoByAContainersUptime` |
| [A directory that was copied after a run with only one sync is not known to be old](a-copy-from-a-run-with-one-sync-is-not-known-to-be-old.md) | fixed | `TestACopyFromARunWithOneSyncIsKnownToBeOld` |
| [A damaged node gives up the only sound copy of another shard](a-damaged-node-gives-up-the-only-sound-copy.md) | fixed | `TestDamageThatNobodyHasMetCostsNoGoodCopy` |
| [A directory passes for an edit that was set aside](a-directory-passes-for-an-edit-that-was-set-aside.md) | fixed | `TestScripts/set-aside` |
| [Beside two renames, to drop one path throws away an edit of another](a-drop-beside-two-renames-takes-another-edit-along.md) | fixed | `TestScripts/drop` |
| [A fenced job lands old bytes through a child that outlives it](a-fenced-job-lands-old-bytes-through-an-orphan.md) | fixed | `TestAnOrphanOfAFencedJobIsFenced` |
| [A fenced program lands old bytes through `mews put`](a-fenced-program-lands-old-bytes-through-put.md) | fixed | `TestClaudeLandsOnlyWholeWork` |
| [A file in git's index does not land if it was made while ignored](a-file-in-the-index-does-not-land-if-it-was-made-while-ignored.md) | fixed | `TestATrackedFileLandsWhateverTheIgnoreRulesSay` |
| [A file that a notice has shown is not relied on, so its next change is overwritten unseen](a-file-that-a-notice-shows-is-not-relied-on.md) | fixed | `TestAFileThatANoticeHasShownIsReliedOn` |
| [A file that landed at an earlier stop leaves the tree when it is moved under an ignore rule](a-file-that-has-landed-leaves-the-tree-when-moved-under-a-rule.md) | fixed | `TestWhatHasLandedStaysInTheTreeWhenItIsMovedUnderARule` |
| [In an inner repository, a file that is moved out of an ignored directory does not land](a-file-that-is-moved-out-of-an-ignored-directory-does-not-land.md) | fixed | `TestAFileThatATaskMovesOutOfAnIgnoredDirectoryLandsInAnInnerRepository` |
| [A finished export does not survive a power cut](a-finished-export-does-not-survive-a-power-cut.md) | fixed | `TestAnExportEndsOnlyOnceItIsOnDisk` |
| [A fork of a Codex conversation passes for a new one](a-fork-of-codex-passes-for-a-new-conversation.md) | fixed | `TestAForkOfCodexIsNotTakenForANewConversation` |
| [After a power cut, a half-written file commits with no refusal](a-half-written-file-commits-after-a-power-cut.md) | fixed | `TestTheJournalAloneTellsOfAHalfWrittenFile` |
| [A job left by one task writes into the next, and undoes another's commit](a-job-of-one-task-writes-into-the-next.md) | fixed | `TestAProgramOfAnotherTaskChangesNothing` |
| [A job that `--verify` leaves running lands in part](a-job-that-a-verification-leaves-lands-in-part.md) | fixed | `TestAJobThatAVerificationLeavesLandsWholeOrNotAtAll` |
| [A job that has inherited its input, or logs through a child, is taken for a server](a-job-that-inherits-its-input-or-logs-through-a-child-is-cut-off.md) | fixed | `TestAQuietJobIsNotTakenForAServer` |
| [A job with its own environment and directory is cut off unseen](a-job-with-its-own-environment-is-cut-off-unseen.md) | fixed | `TestAJobThatIsCutOffRefusesTheCommit` |
| [A transaction's journal takes damage for a torn write, and the other way round](a-journal-takes-damage-for-a-torn-write.md) | fixed | `TestDamageToTheLastChangeIsNotTakenForATornWrite` |
| [A kill during a start makes a sound store count as damaged](a-kill-during-a-start-makes-a-sound-store-count-as-damaged.md) | fixed | `TestACrashBetweenTheOldLogAndTheNewLosesNothing` |
| [One missing empty file on one node deletes large files from every replica](a-missing-empty-file-deletes-large-files-everywhere.md) | fixed | `TestAStoreThatHasLostAFileIsNeverTakenForAWholeOne` |
| [A mistaken `mews node confirm` is believed, and never noticed](a-mistaken-confirmation-is-believed-and-never-noticed.md) | fixed | `TestADiskIsNotConfirmedWhileItsSeedsAreSilent` |
| [A mistyped flag leaves the shell outside any transaction](a-mistyped-flag-leaves-the-shell-outside-any-transaction.md) | fixed | `TestCommands/failed_begin` |
| [A directory that is moved to an ignored name and back loses its imported history](a-move-to-an-ignored-name-and-back-deletes-an-imported-history.md) | fixed | `TestAnImportedHistoryComesBackWithItsDirectory` |
| [A power cut hides that a directory is old](a-power-cut-hides-an-old-directory.md) | fixed | `TestAnOldDirectoryIsKnownToBeOldAfterAPowerCut` |
| [A rename lets one patch pass for several that were set aside](a-rename-lets-one-patch-pass-for-several.md) | fixed | `TestARenameDoesNotLetOneSwapStandForTwo` |
| [A rename throws away an edit that was set aside](a-rename-throws-away-an-edit-that-was-set-aside.md) | fixed | `TestScripts/set-aside` |
| [A resumed agent works in another task's mount](a-resumed-agent-works-in-another-tasks-mount.md) | fixed | `TestResumingAmongOtherTasks` |
| [A resumed conversation has lost its reads and its work](a-resumed-conversation-has-lost-its-reads-and-its-work.md) | fixed | `TestResumedConversations` |
| [A resumed workflow of Claude Code's overwrites another's commit](a-resumed-workflow-overwrites-anothers-commit.md) | fixed | `TestAWorkflowIsNotResumedAfterNews` |
| [A retry takes unrelated files out of the task's commits, and `git clean` deletes them](a-retry-takes-unrelated-files-out-of-the-tasks-commits.md) | fixed | `TestARetryLeavesOtherFilesInTheTasksCommits` |
| [A conversation that is rewound overwrites another's commit unseen](a-rewound-conversation-overwrites-anothers-commit.md) | fixed | `TestAConversationThatIsRewound` |
| [A second retry of large patches leaves a journal that cannot be read](a-second-retry-of-large-patches-leaves-a-journal-that-cannot-be-read.md) | fixed | `TestASecondRetryOwesTheAppendsOfBothTries` |
| [A second retry throws away an append that was made since the first](a-second-retry-throws-away-a-new-append.md) | fixed | `TestASecondRetryKeepsAnAppendThatWasMadeSinceTheFirst` |
| [A task that only reads an ignored database deletes it, and all beside it](a-select-deletes-an-ignored-database.md) | fixed | `TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData` |
| [A split beside two damaged nodes stops the new shard for good](a-split-beside-two-damaged-nodes-stops-the-new-shard.md) | fixed | `TestADamagedNodeKeepsItsStoreForTheHalfOfASplitThatItHasNotApplied` |
| [A staged large file is lost in a long power cut](a-staged-large-file-is-lost-in-a-long-power-cut.md) | fixed | `TestSpareCopiesAreSynced` |
| [A staged revert of a large file is lost when the snapshot expires](a-staged-revert-of-a-large-file-is-lost-at-expiry.md) | fixed | `TestTasksThatOutlastTheirSnapshots` |
| [A stale log undoes another's commit to a database in the tree](a-stale-log-undoes-a-commit-to-a-database-in-the-tree.md) | fixed | `TestALogDoesNotOutlastItsDatabaseInTheTree` |
| [A subagent of an earlier run overwrites another's commit](a-subagent-of-an-earlier-run-overwrites-anothers-commit.md) | fixed | `TestSubagentsThatGoOn` |
| [A suspended restore wakes up, and undoes later commits](a-suspended-restore-undoes-later-commits.md) | fixed | `TestARestoreThatWakesAfterAnotherHasFinishedWritesNothing` |
| [A third retry loses the newer of two edits to a file](a-third-retry-loses-the-newer-of-two-edits.md) | fixed | `TestScripts/set-aside` |
| [A transaction commits on another cluster](a-transaction-commits-on-another-cluster.md) | fixed | `TestATransactionBelongsToItsCluster` |
| [After mews is killed, a file that a child still had open commits with no refusal](a-truncated-file-commits-after-a-kill.md) | fixed | `TestAFileThatAChildStillHasOpenIsHalfWritten` |
| [After a long pause, a write covers another's new file](after-a-pause-a-write-covers-anothers-new-file.md) | fixed | `TestAnExpiredSnapshotIsAnOrdinaryRetry` |
| [After an upgrade, a half-written file commits with no refusal](after-an-upgrade-a-half-written-file-commits.md) | fixed | `TestAMountOfAnOlderVersionIsHeeded` |
| [What was appended to a large file cannot be got back once the snapshot has expired](an-append-to-a-large-file-is-lost-at-expiry.md) | fixed | `TestTasksThatOutlastTheirSnapshots` |
| [An append under the old name passes for all the swaps](an-append-under-the-old-name-passes-for-all-swaps.md) | fixed | `TestARenameDoesNotLetOneSwapStandForTwo` |
| [An import and an export delete what the import left out](an-export-deletes-what-the-import-left-out.md) | fixed | `TestAnExportKeepsWhatTheImportLeftOut` |
| [An export from another cluster undoes the branch's commits](an-export-from-another-cluster-undoes-the-branchs-commits.md) | fixed | `TestAnExportFromAnotherClusterUndoesNothing` |
| [An export replaces what the import left out](an-export-replaces-what-the-import-left-out.md) | fixed | `TestAnExportDoesNotReplaceWhatTheImportLeftOut` |
| [An export to a new branch undoes what people have committed](an-export-to-a-new-branch-undoes-what-people-have-committed.md) | fixed | `TestANewBranchUndoesNothingWithoutTheImportedCommit` |
| [An export undoes an edit that shortens a file after a crash](an-export-undoes-an-edit-that-shortens-a-file-after-a-crash.md) | fixed | `TestAnExportKeepsAnEditThatShortensAFileAfterACrash` |
| [An export unstages the work of a person who switches branch](an-export-unstages-the-work-of-a-person-who-switches-branch.md) | fixed | `TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo` |
| [An ignore rule hides a file that git would keep](an-ignore-rule-hides-a-file-that-git-would-keep.md) | fixed | `TestAPatternMatchesWhatItDoesInGit` |
| [An import beside a damaged node drops a voter](an-import-beside-a-damaged-node-drops-a-voter.md) | fixed | `TestNewShardsAreNeverSpreadOverFewerNodes` |
| [An interrupted agent's work is discarded](an-interrupted-agents-work-is-discarded.md) | fixed | `TestWorkIsKept` |
| [An interrupted `put` or `append` stages half of its input](an-interrupted-put-stages-half-of-its-input.md) | fixed | `TestInputThatASignalCutsShortIsNotWritten` |
| [An old disk that is brought back to its first machine serves the past](an-old-disk-that-is-brought-home-serves-the-past.md) | fixed | `TestALogsEndIsNotBelievedIfTheStoreHasRunSince` |
| [An old log is played into work that was kept](an-old-log-is-played-into-work-that-was-kept.md) | fixed | `TestAnOldLogIsNotShownBesideWorkThatTookItIn` |
| [As a container's first process, `mews run` cuts off a background job, and lands half](as-a-containers-first-process-a-run-cuts-off-its-jobs.md) | fixed | `TestAJobThatMewsHasAdoptedIsStillAJob` |
| [Claude Code kills a subagent's job, and half of it lands](claude-kills-a-subagents-job-and-half-lands.md) | fixed | `TestClaudeStopsWithSomethingStillToCome` |
| [Ctrl-C in an interactive program discards its work](ctrl-c-in-an-interactive-program-discards-its-work.md) | fixed | `TestRun` |
| [Dropping one path throws away an edit to another](dropping-one-path-throws-away-an-edit-to-another.md) | fixed | `TestScripts/drop` |
| [Files that are no longer ignored vanish, and the rest lands](files-that-are-no-longer-ignored-vanish.md) | fixed | `TestWhatLandsIsWhatTheRulesSayAtTheCommit` |
| [`git add -f` of a directory passes over its ignored files](git-add-f-of-a-directory-passes-over-its-ignored-files.md) | fixed | `cmd/mews/run_git_test.go` |
| [`git checkout REV -- path` undoes another's revert](git-checkout-undoes-anothers-revert.md) | fixed | `TestGitDoesNotUndoAnothersRevert` |
| [git in an inherited clone acts on the task's own tree](git-in-an-inherited-clone-acts-on-the-tasks-tree.md) | fixed | `TestWhatLandsIsWhatTheRulesSayAtTheCommit` |
| [`git mv` to a name that only the mount ignores deletes the files](git-mv-to-an-ignored-name-deletes-the-files.md) | fixed | `TestWhatLandsIsWhatTheRulesSayAtTheCommit` |
| [Git puts the task's new file in the place of another's](git-puts-a-new-file-in-the-place-of-anothers.md) | fixed | `TestGitPutsNoNewFileInThePlaceOfAnothers` |
| [`git reset` or `git stash` after a move deletes an imported history](git-reset-after-a-move-deletes-an-imported-history.md) | fixed | `TestAnImportedHistoryComesBackWithItsDirectory` |
| [`git stash pop` drops a tracked file that an ignore rule matches](git-stash-pop-drops-a-tracked-file-that-a-rule-ignores.md) | fixed | `TestATrackedFileLandsWhateverTheIgnoreRulesSay` |
| [A task that makes a path and then ignores it deletes what another has committed there](ignoring-a-new-path-deletes-what-another-committed-there.md) | fixed | `TestWhatLandsIsWhatTheRulesSayAtTheCommit` |
| ["The work is kept" is said before the work is on disk](kept-work-is-not-on-disk.md) | fixed | `TestKeptWorkIsOnDisk` |
| [MCP counts a read that was cancelled as its reply left](mcp-counts-a-read-that-was-cancelled-as-its-reply-left.md) | fixed | `TestACancellationMayCrossItsAnswer` |
| [`mews mcp` and `mews swap` destroy the ignored files of a run](mcp-destroys-ignored-files.md) | fixed | `TestMCPDestroysNoIgnoredFile` |
| [MCP's `write_file` overwrites what another program has staged in the same transaction](mcp-overwrites-staged-work.md) | fixed | `TestWhatAnotherHasStagedIsNotOverwritten` |
| [In a transaction, MCP replaces a file of which it has shown a line or a diff](mcp-replaces-a-file-of-which-it-has-shown-a-line.md) | fixed | `TestWhatATransactionOnlyReliesOnHasNotBeenShown` |
| [MCP replaces a file that its client has not been shown](mcp-replaces-a-file-that-its-client-has-not-been-shown.md) | fixed | `TestOnlyAFileThatHasBeenShownIsReplaced` |
| [`mews mcp` replaces an ignored link](mcp-replaces-an-ignored-link.md) | fixed | `TestMCPReplacesNoIgnoredLink` |
| [MCP takes another program's stat for a read](mcp-takes-another-programs-stat-for-a-read.md) | fixed | `TestAnotherProgramsStatShowsNothing` |
| [`mews append` is lost or mangled when a program in the mount writes the same file](mews-append-is-lost-beside-another-writer.md) | fixed | `TestCommandsBesideAProgramThatWritesTheSameFile` |
| [New members stand in for a node's registrars, and a machine that is put back loses a commit](new-members-stand-in-for-a-nodes-registrars.md) | fixed | `TestNewMembersDoNotStandInForTheRegistrarsThatTheDiskNames` |
| [One conversation of a run clears another's conflicts](one-conversation-clears-anothers-conflicts.md) | fixed | `TestEachConversationOfARunKeepsItsOwnReads` |
| [One large replaced product removes all older copies](one-large-replaced-product-removes-older-copies.md) | fixed | `TestALargeReplacedProductLeavesOlderCopiesTheirRoom` |
| [After a retry, one swap passes for all the swaps and appends that were set aside](one-swap-passes-for-all-the-patches-that-were-set-aside.md) | fixed | `TestEachPatchThatWasSetAsideMustBeMadeAgain` |
| [opencode loses a notice when the user turns back to a session](opencode-loses-a-notice-when-the-user-turns-back-to-a-session.md) | fixed | `TestEachSessionKeepsAllItsNoticesAndNoOthers` |
| [Output that never reached the model clears a conflict](output-that-was-cut-clears-a-conflict.md) | fixed | `TestOnlyWhatReachesTheModelClearsAConflict` |
| [Resumed work that reuses a moved directory's name loses its ignored files](resumed-work-that-reuses-a-moved-directorys-name-loses-its-ignored-files.md) | fixed | `TestResumedWorkLosesNoIgnoredFileOfADirectoryThatItDoesNotLookAt` |
| [The archive of stashes does not survive a power cut](the-archive-of-stashes-is-not-synced.md) | fixed | `TestTheArchiveIsOnDiskBeforeTheStateIsSaved` |
| [The first export after an upgrade deletes what the old import left out](the-first-export-after-an-upgrade-deletes-what-was-left-out.md) | fixed | `TestAFirstExportRemovesNothingThatAnOlderVersionMayHaveLeftOut` |
| [The first export to a branch undoes what people have committed since the import](the-first-export-undoes-what-was-committed-since-the-import.md) | fixed | `TestAFirstExportUndoesNothingThatWasCommittedSinceTheImport` |
| [The task's commit forgets a change that no conflict will bring back](the-tasks-commit-forgets-a-change-that-no-conflict-brings-back.md) | fixed | `TestTheTasksCommitsKeepWhatMeetsNoConflict` |
| [The tree moves under a workflow of Claude Code's](the-tree-moves-under-a-workflow.md) | fixed | `TestTheTreeStandsStillUnderAWorkflow` |
| [Two flipped bits, in different shards on different nodes, stop a shard for good](two-flipped-bits-stop-a-shard-for-good.md) | fixed | `TestDamageOnTwoNodesCostsNoGoodCopy` |
| [With zones of three, two and two nodes, a machine that is put back loses a commit](uneven-zones-leave-a-node-without-registrars.md) | fixed | `TestEveryNodeOfSixOrMoreHasRegistrars` |
| [`--verify` corrupts a database whose log it hides](verify-corrupts-a-database-whose-log-it-hides.md) | fixed | `TestVerifyPartsNoLogFromItsDatabase` |
| [`--verify` destroys an ignored database or log that it hides](verify-destroys-an-ignored-database-that-it-hides.md) | fixed | `TestVerifyDestroysNoFileThatItHides` |
| [`--verify` plays a stale log into a database in the tree](verify-plays-a-stale-log-into-a-database-in-the-tree.md) | fixed | `TestVerifyHidesTheStaleLogOfADatabaseInTheTree` |
| [When a token ends and git or a `mews` command meets that first, the work is discarded](work-is-discarded-when-its-token-ends.md) | fixed | `TestWorkOutlivesItsTokenWhateverMeetsThatFirst` |
| [Work that is only in one of the task's commits is lost with no copy](work-that-is-only-in-a-dropped-commit-is-lost.md) | fixed | `TestWorkThatGitHasHeldCanBeHadBack` |

### Wrong answer

| Bug | Status | Test |
|---|---|---|
| [A database that a verification rebuilds with no table comes back as it was](a-database-that-is-rebuilt-empty-comes-back.md) | **open** | `TestADatabaseThatAVerificationLeavesEmptyStaysEmpty` |
| [A new branch does not take back an export that it cannot trust](a-new-branch-misses-an-export-that-it-cannot-trust.md) | **open** | `TestANewBranchTakesBackAnExportThatAnotherCloneMade` |
| [A stamp that a landed task removed comes back, and the next task skips the step](a-removed-stamp-comes-back-after-a-landed-run.md) | **partly fixed** | `TestAStampThatLandedWorkRemovedStaysGone` |
| [A setting comes back from a move that does not land, without the products that were made with it](a-setting-comes-back-from-a-move-without-its-products.md) | **open** | `TestASettingDoesNotComeBackFromAMoveWithoutItsProducts` |
| [A shard with two of three replicas lost serves the past](a-shard-with-two-replicas-lost-serves-the-past.md) | **partly fixed** | `TestTwoLostReplicasOfThreeStopTheShard` |
| [A stamp outlives the work that it stands for, so the next attempt lands without that work](a-stamp-outlives-work-that-did-not-land.md) | **partly fixed** | `TestProductsAreNoFresherThanTheTree` |
| [An export brings back a reverted commit that was imported without its history](an-export-brings-back-a-reverted-commit-that-was-imported-without-history.md) | **partly fixed** | `TestAFirstExportDoesNotBringBackWhatAnImportWithoutHistoryLeft` |
| [An export changes modes that git was told to ignore](an-export-changes-modes-that-git-was-told-to-ignore.md) | **open** | `TestASnapshotChangesNoModeThatGitWasToldToIgnore` |
| [An export commits files that git had only converted](an-export-commits-files-that-git-had-only-converted.md) | **partly fixed** | `TestASnapshotCommitsNoFileThatGitHasOnlyConverted` |
| [An export misses a loss that the cluster has missed](an-export-misses-a-loss-that-the-cluster-has-missed.md) | **partly fixed** | `TestAnExportReplacesNoChangeThatTheClusterHasLostUnnoticed` |
| [Dropping stamps leaves half of an install, and the next task takes it for whole](dropping-stamps-leaves-half-an-install.md) | **partly fixed** | `TestProductsAreNoFresherThanTheTree` |
| [`git diff REV` relies on no file that it found unchanged](git-diff-of-a-revision-relies-on-no-unchanged-file.md) | **partly fixed** | `TestWhatGitSaysHasNotChangedSinceARevisionIsReliedOn` |
| [Git in a mount says that there are no tags](git-in-a-mount-says-that-there-are-no-tags.md) | **partly fixed** | `TestGitInAMountAnswersQuestionsAboutTags` |
| [`--verify` keeps a product whose source was only looked at](verify-keeps-a-product-whose-source-was-only-looked-at.md) | **partly fixed** | `TestVerifyNeverPassesOnAStaleProduct` |
| [`--verify` passes on stale products, and a broken tree lands](verify-passes-on-stale-products.md) | **partly fixed** | `TestVerifyNeverPassesOnAStaleProduct` |
| [A backup goes on with a new cluster, and saves its empty tree](a-backup-goes-on-with-a-new-cluster.md) | fixed | `TestABackupDoesNotGoOnWithAnotherCluster` |
| [A build daemon misses a retry](a-build-daemon-misses-a-retry.md) | fixed | `TestAProgramThatWatchesTheTreeIsNamedAfterARetry` |
| [A build daemon passes a verification on a file as it was before `mews append`](a-build-daemon-misses-an-append.md) | fixed | `TestAWatcherMissesAnAppend` |
| [A build directory outside the mount keeps an abandoned edit, and the next task uses it](a-build-outside-the-mount-keeps-abandoned-work.md) | fixed | `TestProductsAreNoFresherThanTheTree` |
| [A `mews` or git command that gets no answer does not stop a run from landing](a-command-that-gets-no-answer-lets-half-land.md) | fixed | `TestACommandThatGetsNoAnswerRefusesTheCommit` |
| [A rename that is dropped leaves an empty directory, which lands](a-dropped-rename-leaves-an-empty-directory.md) | fixed | `TestScripts/drop` |
| [A `retry` that is killed leaves the work in two transactions](a-killed-retry-leaves-the-work-in-two-transactions.md) | fixed | `TestARetryThatDiesAfterItsLinkLeavesTheWorkInOnePlace` |
| [A late export after a recovery undoes a lost commit](a-late-export-after-a-recovery-undoes-a-lost-commit.md) | fixed | `TestALateExportAfterARecoveryUndoesNoLostCommit` |
| [A model is not told that a directory has gone, if `--verify` entered it first](a-model-is-not-told-of-a-directory-that-verify-entered-first.md) | fixed | `TestScripts/nor-is-a-directory-that-verify-entered-first` |
| [A model is not told of a write that was refused](a-model-is-not-told-of-a-refused-write.md) | fixed | `TestClaudeLandsOnlyWholeWork` |
| [After a commit or a drop, a mount shows an old listing, and work that rests on it lands](a-mount-shows-an-old-listing-after-a-commit-or-a-drop.md) | fixed | `TestScripts` |
| [A new branch brings back a file that was removed between two imports](a-new-branch-brings-back-a-file-that-was-removed-between-imports.md) | fixed | `TestANewBranchDoesNotBringBackWhatWasRemovedBetweenTwoImports` |
| [A new branch drops the part of a commit that takes back exported work](a-new-branch-drops-what-agents-have-taken-back.md) | fixed | `TestANewBranchTakesBackWhatAnEarlierExportBrought` |
| [A power cut takes half of a resumed conversation's work](a-power-cut-takes-half-of-a-resumed-conversations-work.md) | fixed | `TestWhatACallHasStagedIsOnDiskWhenItEnds` |
| [A product from before the clock went back passes for fresh](a-product-from-before-the-clock-went-back-passes-for-fresh.md) | fixed | `TestALayerIsNotTrustedOnceTheClockHasGoneBack` |
| [A `wait` that Codex refuses hides a running script](a-refused-wait-hides-a-codex-script.md) | fixed | `TestCodexStopsWithSomethingStillToCome` |
| [A commit that has landed is refused when it is sent again](a-repeat-of-a-landed-commit-is-refused.md) | fixed | `TestARepeatOfACommitThatLandedIsNeverRefused` |
| [A conversation that is resumed by its ID inherits another task's stamp, and makes it last](a-resumed-conversation-inherits-another-tasks-stamp.md) | fixed | `TestAResumedConversationHasOnlyItsOwnStamps` |
| [A snapshot export keeps a file that agents have removed](a-snapshot-export-keeps-a-file-that-agents-have-removed.md) | fixed | `TestASnapshotKnowsWhatEarlierExportsPutWhereTheImportLeftOut` |
| [A snapshot obeys an attribute line that git ignores, and drops a change](a-snapshot-obeys-an-attribute-line-that-git-ignores.md) | fixed | `TestASnapshotLeavesOutNoChangeThatACloneWouldLack` |
| [A stamp outlasts work that did not land, if that was done by `mews put`, `chmod`, `truncate` or `ln`](a-stamp-outlasts-mews-put-chmod-truncate-and-ln.md) | fixed | `TestAStampGoesHoweverTheTreeWasChanged` |
| [A stop commits in the middle of a job](a-stop-commits-in-the-middle-of-a-job.md) | fixed | `TestProgramsLeftRunning` |
| [A stopping node answers `internal`, even to the repeat of a commit that has landed](a-stopping-node-answers-with-why-it-stopped.md) | fixed | `TestACallIsToldUnavailableWhateverStopsTheNode` |
| [A watch from the beginning gives half of a commit](a-watch-from-the-beginning-gives-half-of-a-commit.md) | fixed | `TestAWatchFromTheBeginningGivesNoPartOfACommit` |
| [`watch` and `log` give a commit without its message](a-watch-gives-a-commit-without-its-message.md) | fixed | `TestAWatchNeverGivesACommitWithoutItsMessage` |
| [After `begin`, MCP lands half of the calls that come 30 ms apart](after-begin-mcp-lands-half-of-calls-that-come-30-ms-apart.md) | fixed | `TestAFailureIsNotAnsweredWhileCallsAreStillArriving` |
| [An edit hides a lost commit from an export](an-edit-hides-a-loss-from-an-export.md) | fixed | `TestAnExportNoticesALossInAFileThatHasBeenEditedSince` |
| [A product that a verification rightly leaves empty is swapped for the stale one](an-empty-product-is-swapped-for-the-stale-one.md) | fixed | `TestVerifyPassesOnASoundTree` |
| [An empty stamp comes back after `make clean`](an-empty-stamp-comes-back-after-make-clean.md) | fixed | `TestAClearedDirectoryLeavesNoMisleadingStamp` |
| [An export after a put-back undoes a removal or a revert](an-export-after-a-put-back-undoes-a-removal-or-a-revert.md) | fixed | `TestAnExportAfterAPutBackUndoesNoRemovalOrRevert` |
| [An export brings back a removed file that a stopped import left](an-export-brings-back-a-file-that-a-stopped-import-left.md) | fixed | `TestAFirstExportDoesNotBringBackWhatAStoppedImportLeft` |
| [An export does not notice a loss in only some shards](an-export-does-not-notice-a-loss-in-only-some-shards.md) | fixed | `TestAnExportNoticesALossInOnlySomeShards` |
| [An export encodes a file twice](an-export-encodes-a-file-twice.md) | fixed | `TestAnExportDoesNotEncodeAFileTwice` |
| [An export from a restored backup undoes a removal or a revert](an-export-from-a-restored-backup-undoes-a-removal-or-a-revert.md) | fixed | `TestAnExportFromAnOlderBackupUndoesNoRemovalOrRevert` |
| [An export is wrong for good after a single node is put back to an old copy](an-export-is-wrong-for-good-after-a-node-is-put-back.md) | fixed | `TestAnExportNoticesAClusterThatWasPutBack` |
| [An install that the end of a mount cuts off lasts, and later tasks take it for whole](an-install-that-a-mounts-end-cuts-off-lasts.md) | fixed | `TestAnInstallThatIsCutOffDoesNotLast` |
| [An install that is cut off still lasts, if it waits for a child that takes input or the run's command succeeds](an-install-that-is-cut-off-lasts-if-it-takes-input-or-the-run-succeeds.md) | fixed | `TestAnInstallThatIsCutOffDoesNotLast` |
| [An MCP commit lands although a file that was read before `begin` changed while it waited](an-mcp-commit-lands-over-a-read-from-before-begin.md) | fixed | `TestWhatWasReadBeforeBeginIsCheckedAsTheCommitLands` |
| [An MCP server's listing is not relied on](an-mcp-servers-listing-is-not-relied-on.md) | fixed | `TestAnMCPServersListingIsNotClaudesIndex` |
| [An old stamp comes back from a move that does not land, and the next task commits the failed task's product](an-old-stamp-comes-back-from-a-move-that-does-not-land.md) | fixed | `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` |
| [An older mews serves a stateless replica](an-older-mews-serves-a-stateless-replica.md) | fixed | `TestAStoreWithAStatelessReplicaNamesAnotherFormat` |
| [`mews check` says that a commit which has landed would abort](check-says-that-a-landed-commit-would-abort.md) | fixed | `TestACheckDoesNotSayThatACommitWhichHasLandedWouldAbort` |
| [A run of Codex lands its work and then fails, if the model has left its goal active](codex-lands-its-work-and-fails-beside-an-active-goal.md) | fixed | `TestTheTurnOfAGoalCountsOnceTheModelAnswers` |
| [`mews commit` exits 1 although it has landed](commit-exits-1-although-it-has-landed.md) | fixed | `TestCommands/unprinted` |
| [After a retry in a mount, `mews commit` prints an ID whose outcome is "aborted"](commit-prints-an-id-whose-outcome-is-aborted.md) | fixed | `TestAnIDThatCommitPrintsHasTheOutcomeOfTheWork` |
| ["Denied" is taken for "absent"](denied-is-taken-for-absent.md) | fixed | `TestDeniedIsNotTakenForAbsent` |
| [`drop` leaves a swap staged, and it lands](drop-leaves-a-swap-staged.md) | fixed | `TestScripts/drop` |
| [`fallocate` or a mapping changes a file while `--verify` runs](fallocate-passes-the-fence.md) | fixed | `TestNoWayOfWritingPassesAVerification` |
| [`git checkout` keeps an edit to a file that only resembles another](git-checkout-keeps-an-edit-to-a-file-that-resembles-another.md) | fixed | `TestGitCheckoutTakesBackAnEditToAFileThatResemblesAnother` |
| [`git diff REV^!` prints nothing](git-diff-of-a-commit-and-its-parents-prints-nothing.md) | fixed | `TestADiffOfACommitWithItsParentsIsNotOneWithTheWorkTree` |
| [Git in a mount does not rely on a pattern that matches nothing](git-does-not-rely-on-a-pattern-that-matches-nothing.md) | fixed | `TestGitReliesOnAPatternThatItSaysMatchesNothing` |
| [`git grep` and `git ls-files` miss files under a directory with `[` in its path](git-grep-misses-files-under-a-directory-with-brackets.md) | fixed | `TestGitTakesADirectoryWithBracketsAsItIsSpelled` |
| [`git maintenance` hides objects from import and export](git-maintenance-hides-objects-from-import-and-export.md) | fixed | `TestImportAndExportSeeWhatGitMaintenanceHasPacked` |
| [`git mv` moves a directory that was made while ignored only in the index](git-mv-moves-a-directory-only-in-the-index.md) | fixed | `TestGitMovesADirectoryThatWasMadeWhileIgnored` |
| [Git passes over an append to a file that another commit then makes](git-passes-over-an-append-to-a-file-that-another-then-makes.md) | fixed | `TestGitReliesOnTheAbsenceOfAFileThatWasAppendedTo` |
| [Git in a mount prints stand-ins for the parents of a commit](git-prints-stand-ins-for-the-parents-of-a-commit.md) | fixed | `TestParentsAndUnchangedCommitsArePrintedAsInAClone` |
| [Git prints the stand-in for a file of over 16 MiB as its content](git-prints-the-stand-in-for-a-large-file.md) | fixed | `TestGitNeverPrintsAStandIn` |
| [`git rev-parse` takes a path for `HEAD`](git-rev-parse-takes-a-path-for-head.md) | fixed | `cmd/mews/run_git_test.go` |
| [Some operands make git answer from a miniature that lacks the files](git-runs-on-a-miniature-that-lacks-the-files.md) | fixed | `TestGitRefusesWhatAMiniatureWouldGetWrong` |
| [`grep` excludes its own path by a glob with a slash](grep-excludes-its-own-path-by-a-glob-with-a-slash.md) | fixed | `TestCommands/ripgrep_flags` |
| [`mews grep -g '!NAME'` excludes more than it was told to](grep-excludes-more-than-it-was-told-to.md) | fixed | `TestCommands/ripgrep_flags` |
| [`mews grep` filters out a file that it was given](grep-filters-out-a-file-that-it-was-given.md) | fixed | `TestCommands/ripgrep_flags` |
| [`mews grep -o` misses what is late in a long line](grep-o-misses-what-is-late-in-a-long-line.md) | fixed | `TestCommands/ripgrep_flags` |
| [`mews grep` with several `-g` misses a name that has a comma](grep-with-several-globs-misses-a-name-with-a-comma.md) | fixed | `TestCommands/ripgrep_flags` |
| [Half an ignored directory comes back from a move that does not land](half-an-ignored-directory-comes-back-from-a-move.md) | fixed | `TestIgnoredFilesComeBackFromAMoveThatDoesNotLand` |
| [Half of the work lands after Codex gives a subagent a follow-up task](half-lands-after-a-codex-follow-up.md) | fixed | `TestCodexStopsWithSomethingStillToCome` |
| [Half of the work lands before a scheduled prompt, or the next turn of a goal](half-lands-before-a-scheduled-prompt-or-a-goals-next-turn.md) | fixed | `TestClaudeStopsWithSomethingStillToCome` |
| [Half of the work lands before Claude Code's model has had a subagent's second report](half-lands-before-a-subagents-second-report.md) | fixed | `TestASubagentMayHaveASecondReportToCome` |
| [Half of the work lands while the subagent of an older Codex model is thinking](half-lands-before-an-older-codex-models-subagent.md) | fixed | `TestSubagentsThatGoOn` |
| [Half of the work lands while a Codex subagent goes on unannounced](half-lands-while-a-codex-subagent-goes-on-unannounced.md) | fixed | `TestSubagentsThatGoOn` |
| [Half of the work lands while a report is on its way to Claude Code's model](half-lands-while-a-report-is-on-its-way-to-claude.md) | fixed | `TestClaudeStopsWithSomethingStillToCome` |
| [Half of the work lands while Claude Code waits for its wake-up](half-lands-while-claude-waits-for-its-wakeup.md) | fixed | `TestNothingLandsWhileClaudeWaitsForItsOwnWakeup` |
| [Half the work lands when a model is halted](half-the-work-lands-when-a-model-is-halted.md) | fixed | `TestATaskThatIsCutShort` |
| [`make` skips a committed generated file whose source the task has edited](make-skips-a-committed-generated-file.md) | fixed | `TestProductsAreNoFresherThanTheTree` |
| [MCP's conflicts show a name that is not UTF-8 as another](mcp-conflicts-show-a-name-that-is-not-utf-8-as-another.md) | fixed | `TestAConflictDoesNotShowANameAsAnother` |
| [MCP does not watch a file that is read and moved together](mcp-does-not-watch-a-file-that-is-read-and-moved-together.md) | fixed | `TestAFileThatIsReadAndMovedTogetherIsWatchedUnderItsNewName` |
| [MCP lands a change on a stale link, a stale absence, or a file that it has only sampled since](mcp-does-not-watch-a-link-an-absence-or-a-file-it-has-sampled.md) | fixed | `TestAChangeIsNamedHoweverThePathWasLookedAt` |
| [`mews mcp` in a run leaves the run at a retry, and lands half of the task](mcp-in-a-run-leaves-the-run-at-a-retry.md) | fixed | `TestAnMCPServerStaysInTheTransactionOfItsRun` |
| [MCP lands half of the calls that were sent together](mcp-lands-half-of-the-calls-that-were-sent-together.md) | fixed | `TestCallsThatWereSentTogetherDoNotLandInPart` |
| [MCP shows a name that is not UTF-8 as another](mcp-shows-a-name-that-is-not-utf-8-as-another.md) | fixed | `TestANameThatIsNotUTF8IsNotShownAsAnother` |
| [MCP takes a later diff for news of an earlier change](mcp-takes-a-later-diff-for-news-of-an-earlier-change.md) | fixed | `TestADiffTellsOfAChangeOnlyIfItStartsFromWhatWasRead` |
| [MCP writes without checking the other files that were read](mcp-writes-without-checking-the-other-files-that-were-read.md) | fixed | `TestAChangeToAnotherFileThatWasReadRefusesTheNextChangeOnce` |
| [`mews append` in a run parts a file from its hard links](mews-append-parts-a-file-from-its-hard-links.md) | fixed | `TestMewsAppendReachesEachHardLink` |
| [`mews grep -g` misses files that ripgrep finds](mews-grep-misses-files-with-some-globs.md) | fixed | `TestCommands/ripgrep_flags` |
| [Nodes that lose their empty files ask to be founded again, and a single node sets its only replica aside](nodes-that-lose-their-empty-files-ask-to-be-founded-again.md) | fixed | `TestAnOnlyReplicaIsKeptWhenEveryEmptyFileHasGone` |
| [Old packages come back after a reinstall](old-packages-come-back-after-a-reinstall.md) | fixed | `TestAClearedDirectoryLeavesNoMisleadingStamp` |
| [One flipped bit turns "committed" into "aborted"](one-flipped-bit-turns-committed-into-aborted.md) | fixed | `TestARecordThatCannotBeReadIsNotTakenForAnEmptyOne` |
| [Claude Code's `grep` misses matches that span lines](ugrep-misses-matches-that-span-lines.md) | fixed | `TestWhatUgrepMatchesAcrossLinesIsRefused` |
| [`--verify` does not rely on the sources of a product that it only looks at](verify-does-not-rely-on-a-product-that-it-only-looks-at.md) | fixed | `TestVerifyNeverPassesOnAStaleProduct` |
| [`--verify` keeps a stale file that was made by a hard link or through `<(...)`](verify-keeps-a-product-of-a-hard-link-or-a-process-substitution.md) | fixed | `TestVerifyNeverPassesOnAStaleProduct` |
| [`--verify` keeps a product whose sources were searched for, came through git, or were missed](verify-keeps-a-product-whose-sources-were-searched-for.md) | fixed | `TestAProductRestsOnWhatWasSearchedForOrMissed` |
| [`--verify` passes on the packages of an upgrade by hand that was abandoned](verify-passes-on-packages-of-an-abandoned-hand-upgrade.md) | fixed | `TestVerifyDoesNotCountOnPackagesOfAnotherLockFile` |
| [`--verify` passes on the rows of a stale log](verify-passes-on-the-rows-of-a-stale-log.md) | fixed | `TestVerifyDoesNotPassOnAStaleLog` |
| [What `--verify` wrote lands after a kill](what-verify-wrote-lands-after-a-kill.md) | fixed | `TestToolsInAMount/crash` |
| [Work lands that the user's stop hook refuses](work-lands-that-a-stop-hook-refuses.md) | fixed | `TestClaudeLandsOnlyWholeWork` |
| [Work that has landed after a retry is reported as aborted](work-that-landed-after-a-retry-is-reported-aborted.md) | fixed | `TestTheOutcomeOfARetriedTransactionLeadsToItsWork` |

### Security

| Bug | Status | Test |
|---|---|---|
| [A program's own `..` after a committed link climbs out of the mount](a-programs-dot-dot-after-a-link-climbs-out.md) | **partly fixed** | `TestTheTreeDoesNotLeadOutOfTheMount` |
| [An ignored file lands at a name that a tracked one once had](an-ignored-file-lands-at-a-name-that-a-tracked-one-once-had.md) | **open** | `TestAnIgnoredFileStaysLocalAtANameThatATrackedOneOnceHad` |
| [One token's outcomes fill the disks, and stay after it is revoked](outcomes-keep-their-space-after-a-revocation.md) | **partly fixed** | `TestOneTokensOutcomesCannotFillADisk` |
| [A committed link reaches the host through a link in the layer](a-committed-link-reaches-the-host-through-the-layer.md) | fixed | `TestALinkOfTheTreeDoesNotLeadOutThroughTheLayer` |
| [A node that is cut off honours a new token that has been revoked](a-cut-off-node-honours-a-new-token-that-was-revoked.md) | fixed | `TestANodeThatMissedARevocationRefusesEvenATokenJustMade` |
| [Another's file name becomes shell syntax in a notice](a-file-name-becomes-shell-syntax-in-a-notice.md) | fixed | `TestNamesInANoticeAreNoShellSyntax` |
| [A file that an earlier mount made lands, though the next one has ignored it](a-file-of-an-earlier-mount-lands-though-it-is-ignored.md) | fixed | `TestWhatAnEarlierMountMadeStaysLocalOnceItIsIgnored` |
| [A file that is ignored after it was made lands, and `git status` does not show it](a-file-that-is-ignored-after-it-was-made-lands.md) | fixed | `TestWhatLandsIsWhatTheRulesSayAtTheCommit` |
| [A link of the tree is trusted once git or `cp -a` makes it again](a-link-is-trusted-once-git-or-cp-makes-it-again.md) | fixed | `TestTheTreeDoesNotLeadOutOfTheMount` |
| [Any user can drive a mount, and a commit from another network namespace goes round it](a-mounts-socket-is-open-to-all-and-hidden-from-some.md) | fixed | `TestAMountIsReachedThroughTheHomeAlone` |
| [A revoked founding token gets the authority's key](a-revoked-founding-token-gets-the-key.md) | fixed | `TestAnIdleNodeThatRestartsAloneKnowsWhatWasRevoked` |
| [A run in a submodule commits what the whole tree ignores](a-run-in-a-submodule-commits-what-the-whole-tree-ignores.md) | fixed | `TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne` |
| [A split beside pending appends fills every disk](a-split-beside-pending-appends-fills-every-disk.md) | fixed | `TestASplitCountsTheIntentsThatItWritesAgain` |
| [The split of a shard with a long history fills every disk](a-split-of-a-long-history-fills-every-disk.md) | fixed | `TestASplitWaitsUntilWhatItWritesFitsOnTheDisk` |
| [A web page whose name points at 127.0.0.1 reaches an open node](a-web-page-reaches-an-open-node.md) | fixed | `TestAnOpenNodeRefusesAPageWhoseNamePointsAtIt` |
| [A wrong clock undoes a revocation, or makes new tokens expired](a-wrong-clock-undoes-a-revocation.md) | fixed | `TestAClockThatIsYearsBehindNeitherUndoesARevocationNorEndsAToken` |
| [An export commits filtered files as plain text](an-export-commits-filtered-files-as-plain-text.md) | fixed | `TestAnExportCommitsNothingPastAFilter` |
| [An export misses filters that git sees](an-export-misses-filters-that-git-sees.md) | fixed | `TestEveryFilterThatGitSeesInTheWorkTreeCounts` |
| [An export to `.git` commits unsafe links](an-export-to-dot-git-commits-unsafe-links.md) | fixed | `TestAWorkTreeIsGuardedHoweverItsRepositoryIsNamed` |
| [An ignored file lands because git once wrote it](an-ignored-file-lands-because-git-once-wrote-it.md) | fixed | `TestAnIgnoredFileThatGitNoLongerTracksStaysLocal` |
| [A run in an inner repository commits a file that both the tree and the outer repository ignore](an-outer-exemption-commits-what-both-ignore.md) | fixed | `TestIgnoreRulesAboveEveryRepositoryHoldInAnInnerOne` |
| [A file with an unknown field stops backups, searches and sweeps](an-unknown-field-stops-backups-and-sweeps.md) | fixed | `TestAnUnknownFieldIsRefusedAtAnyDepth` |
| [Another local user can have a node overwrite a file, or keep it from starting](another-user-can-aim-a-node-at-any-file.md) | fixed | `TestTheWitnessIsOnlyWhereNobodyElseCanWrite` |
| [Appends that land beneath others fill every disk, again after each restart](appends-that-land-beneath-others-fill-every-disk.md) | fixed | `TestAppendsThatLandBeneathLargeOnesWriteLittle` |
| [Appends that race take a file past its limit](appends-that-race-take-a-file-past-its-limit.md) | fixed | `TestAppendsUnderWayCountTowardsAFilesLimit` |
| [Collecting removed files kills every node, again after each restart](collecting-removals-kills-every-node.md) | fixed | `TestManyRemovalsOfAFileDropItsVersionsOnce` |
| [Deletions that abort fill every disk](deletions-that-abort-fill-every-disk.md) | fixed | `TestDeletionsThatAbortStopShortOfTheFreeSpace` |
| [`mews dev --secure` shows a join token to every user of the machine](dev-shows-a-join-token-to-every-user.md) | fixed | `TestALocalClusterPutsNoTokenOnACommandLine` |
| [After millions of empty appends, a file's readers exhaust every node's memory](empty-appends-make-readers-exhaust-every-node.md) | fixed | `TestAFullBacklogOfEmptyAppendsFitsInMemory` |
| [A token with no paths fills every disk with empty commits](empty-commits-fill-every-disk.md) | fixed | `TestLongMessagesCountAsContent` |
| [Errors tell a narrow token the names at which shards start](errors-tell-where-shards-start.md) | fixed | `TestAnErrorDoesNotSayWhereAShardStarts` |
| [One small commit has many times its quota written](folds-write-past-the-disk-quota.md) | fixed | `TestTheFoldsOfOneCommitStopAtTheQuota` |
| [A file's patches pass their bound after an unpaid fold](patches-pass-their-bound-after-an-unpaid-fold.md) | fixed | `TestAFullBacklogStillHoldsPatchesBackAfterAnUnpaidFold` |
| [A few renames of swapped files kill every node](renames-of-swapped-files-kill-every-node.md) | fixed | `TestRenamesFetchOnlyAFewLargeFilesAtOnce` |
| [After 20,000 names have been revoked, no token can be for two years](revocations-run-out-for-two-years.md) | fixed | `TestALeakedTokenCanBeRevokedWhenTooMuchHasBeen` |
| [Revoking a name misses some of its tokens after a node is put back](revoking-a-name-misses-tokens-after-a-node-is-put-back.md) | fixed | `TestRevokingANameEndsTokensFromATimeThatWasGivenUp` |
| [Many swapped files stop backups, and their own removal](swapped-files-stop-backups-and-their-own-removal.md) | fixed | `TestLargeSwappedFilesAreListedAFewAtATimeAndCanBeMoved` |
| [The run's `git` obeys a committed `config` if its environment has been trimmed](the-runs-git-obeys-a-committed-config.md) | fixed | `TestNoCommitTurnsGitAgainstOthers` |

### Crash or hang

| Bug | Status | Test |
|---|---|---|
| [A node that catches up fills its own disk, and then cannot start](a-node-that-catches-up-fills-its-disk-and-cannot-start.md) | **partly fixed** | `TestAFollowerThatIsShortOfRoomPutsOffWhatItHasMissed` |
| [A secured cluster waits for an emptied node that cannot join](a-secured-cluster-waits-for-an-emptied-node-that-cannot-join.md) | **open** | `TestAnEmptiedNodeJoinsBesideOneThatWasRebooted` |
| [A spare node waits for a dead registrar](a-spare-node-waits-for-a-dead-registrar.md) | **open** | `TestAdviceNamesTheNodeThatASpareWaitsFor` |
| [Pending appends from many nodes exhaust a replica's memory](pending-appends-from-many-nodes-exhaust-a-replica.md) | **open** | `TestAShardBoundsThePatchesOfItsIntents` |
| [The only sound copy of a shard cannot catch up from two damaged logs](the-only-sound-copy-cannot-catch-up-from-damaged-logs.md) | **partly fixed** | `TestASoundReplicaCatchesUpFromLogsThatAreDamagedFurtherBack` |
| [Two old disks stop a shard, though the third has every commit](two-old-disks-stop-a-shard-beside-a-sound-third.md) | **partly fixed** | `TestTwoOldDisksCatchUpWithTheThird` |
| [On a busy machine a command misses its turn in a mount, and the commit is refused](a-busy-machine-loses-a-commands-turn.md) | fixed | `TestATurnIsGivenWhileASignOfLifeIsHeldUp` |
| [Every command in a transaction waits for ever for a mount that is stopped](a-command-waits-for-ever-for-a-stopped-mount.md) | fixed | `TestACommandGivesUpOnAProcessThatIsStopped` |
| [A damaged large block stalls its node for minutes](a-damaged-large-block-stalls-its-node-for-minutes.md) | fixed | `TestDamageInALargeBlockIsFoundBeforePebbleHuntsForIt` |
| [A compaction that fails is repeated without pause](a-failed-compaction-is-repeated-without-pause.md) | fixed | `TestACompactionThatMeetsAKnownBadBlockPauses` |
| [One file with CRLF endings stops the export to a checked-out branch for good](a-file-with-crlf-stops-the-export-for-good.md) | fixed | `TestAFileThatGitWouldHaveConvertedIsNotUncommittedWork` |
| [A forged history crashes every `mews run` that uses git](a-forged-history-crashes-mews-run.md) | fixed | `TestAForgedHistoryIsPassedOver` |
| [A founder's restart while the cluster grows leaves shards on one replica](a-founders-restart-leaves-shards-on-one-replica.md) | fixed | `TestACallFromBeforeAConfirmationEnds` |
| [A full disk stays full after its shards have moved away](a-full-disk-stays-full-after-its-shards-have-moved.md) | fixed | `TestALowDiskGetsBackTheSpaceOfReplicasThatHaveLeft` |
| [A command that is killed with the journal locked hangs its mount for ever](a-killed-command-hangs-its-mount.md) | fixed | `TestACommandThatIsKilledWithTheJournalLockedDoesNotHangTheMount` |
| [A killed mews leaves `--verify` hanging in the dead mount](a-killed-mews-leaves-verify-hanging.md) | fixed | `TestNothingIsLeftWaitingForAMount` |
| [A commit that outlasts `--timeout` is begun again a thousand times, in silence](a-large-rename-starts-over-without-end.md) | fixed | `TestACommitThatMakesProgressOutlastsTheTimeout` |
| [A load of more than the quota never gets further](a-load-of-more-than-the-quota-never-gets-further.md) | fixed | `TestALoadOfMoreThanTheQuotaGetsFurtherEachTime` |
| [A majority of nodes cannot find the system shard that they hold](a-majority-cannot-find-the-system-shard-that-it-holds.md) | fixed | `TestANodeFindsTheSystemShardByItsOwnReplica` |
| [A shard of a new cluster stalls if a node dies just after `mews init`](a-new-cluster-stalls-if-a-node-dies-at-once.md) | fixed | `TestANewClusterCanLoseANodeAsSoonAsItIsFounded` |
| [A node cannot start while `/dev/shm` is full](a-node-cannot-start-while-shared-memory-is-full.md) | fixed | `TestANodeDoesWithoutAWitnessThatItCannotWrite` |
| [A node keeps in memory every large commit that it has waited for](a-node-keeps-every-large-commit-that-it-waited-for.md) | fixed | `TestAnAttemptThatIsRememberedDoesNotKeepItsWritesInMemory` |
| [A node that missed `mews node lost` goes on waiting for the lost node](a-node-that-missed-a-declaration-waits-for-the-lost-node.md) | fixed | `TestANodeThatMissedADeclarationHearsOfItFromAnother` |
| [A node that stops while a compaction waits can crash](a-node-that-stops-while-a-compaction-waits-can-crash.md) | fixed | `TestANodeMayStopWhileItsCompactionWaitsForATurn` |
| [A node with a stalled disk cannot be removed](a-node-with-a-stalled-disk-cannot-be-removed.md) | fixed | `TestANodeWhoseDiskHasStalledIsRemoved` |
| [A panic in a goroutine that works for a call ends the node](a-panic-beside-a-call-ends-the-node.md) | fixed | `TestAPanicWhileWorkingForACallEndsOnlyThatCall` |
| [A `mews node lost` that is refused takes effect](a-refused-node-lost-takes-effect.md) | fixed | `TestANodeThatMayBeCutOffDeclaresNoOtherLost` |
| [A restart waits for a zone that is down, once another node has been declared lost](a-restart-waits-for-a-zone-once-a-registrar-is-lost.md) | fixed | `TestARestartDoesNotWaitForAZoneOnceARegistrarIsLost` |
| [A task that has searched a tree with a busy task board can neither commit nor retry](a-search-beside-a-busy-board-cannot-commit.md) | fixed | `TestSearchesOfABusyBoardDoNotEachGoThroughEveryVersionOfIt` |
| [A short pattern takes seconds to compile, and holds up others' commits](a-short-pattern-takes-seconds-to-compile.md) | fixed | `TestAPatternThatWouldTakeSecondsToCompileIsRefused` |
| [A stranger with no token takes a node past 2 GiB](a-stranger-fills-a-node-with-headers.md) | fixed | `TestAStrangerCanMakeANodeHoldLittle` |
| [One write after an aborted commit blocks `mews retry` for good](a-write-after-an-aborted-commit-blocks-the-retry.md) | fixed | `TestAWriteAfterAnAbortedCommitDoesNotHinderARetry` |
| [An emptied node exits, on the word of a member that missed its move](an-emptied-node-exits-on-the-word-of-a-stale-member.md) | fixed | `TestAnEmptiedNodeIsNotRefusedByAMemberThatMissedItsMove` |
| [An export whose git fails half way cannot be run again](an-export-whose-git-fails-half-way-cannot-be-run-again.md) | fixed | `TestAnExportWhoseGitFailsHalfWayCanBeRunAgain` |
| [`mews check --wait` is silent for ever after a commit is killed](check-wait-is-silent-for-ever-after-a-commit-is-killed.md) | fixed | `TestAWaitingCheckGivesUpOnACommitThatNeverEnds` |
| [Commits of long paths stop the log for everyone, after their token is revoked](commits-of-long-paths-stop-the-log-for-everyone.md) | fixed | `TestAPageOfHistoryIsBoundedHoweverManyShardsHaveLargeCommits` |
| [Damage to an overwritten log entry costs a node its store](damage-to-an-overwritten-entry-costs-the-store.md) | fixed | `TestDamageToAnOverwrittenEntryCostsNoStore` |
| [Entries just after a hole in a damaged log are passed over](entries-just-after-a-hole-in-the-log-are-passed-over.md) | fixed | `TestASoundReplicaCatchesUpFromAnElectionJustAfterALongHole` |
| [`git gc` stops an export](git-gc-stops-an-export.md) | fixed | `TestGitMayRemoveADirectoryBeforeAnObjectIsPutInIt` |
| [A mews that is killed as it mounts never ends](mews-killed-as-it-mounts-never-ends.md) | fixed | `TestNothingIsLeftWaitingForAMount` |
| [A mount's memory grows with the square of the names that are missed and then made](names-that-are-missed-and-then-made-take-gigabytes.md) | fixed | `TestProductsShareTheNamesThatWereMissed` |
| [After a power cut, `mews node lost` fails but takes effect](node-lost-fails-but-takes-effect-after-a-power-cut.md) | fixed | `TestNodesAreDeclaredLostWhileTheSystemShardWaitsForThem` |
| [`mews node remove` never returns beside a dead member, and nothing says why](node-remove-never-returns-beside-a-dead-member.md) | fixed | `TestANodeIsNotRemovedWhileAnotherIsAway` |
| [Nodes that know only old addresses never recover](nodes-that-know-only-old-addresses-never-recover.md) | fixed | `TestMostOfAClusterMovesToNewAddresses` |
| [One listener stops `Outcome` and `Watch` for everyone](one-listener-stops-outcome-and-watch.md) | fixed | `TestComparingSwapsWithLandingsTakesBoundedEffort` |
| [One slow check with a far deadline blocks all large commits](one-slow-check-blocks-all-large-commits.md) | fixed | `TestALargeRequestThatRunsOnMakesWayOnlyForAnotherIdentity` |
| [One small check kills every replica](one-small-check-kills-every-replica.md) | fixed | `TestShortPatternsCannotFillANode` |
| [One unread reply locks everybody out of a node](one-unread-reply-locks-everybody-out.md) | fixed | `TestAReplyOfAnySizeLeavesRoomForOthers` |
| [`rg` spins for ever in a directory that cannot be listed](rg-spins-in-a-directory-that-cannot-be-listed.md) | fixed | `TestNothingIsLeftWaitingForAMount` |
| [Searches with many matches kill the replicas, or always fail](searches-with-many-matches-kill-the-replicas.md) | fixed | `TestAPageOfASearchHasOneLargeResultAtMost` |
| [Stored versions make the sweep kill every node, again after each restart](stored-versions-make-the-sweep-kill-every-node.md) | fixed | `TestAPageOfTheCensusMayEndAmongTheVersionsOfOneFile` |
| [The count on the system's disk stops nodes whose data is sound](the-count-on-the-systems-disk-stops-sound-nodes.md) | fixed | `TestARecordOfAnEarlierRunCastsNoDoubt` |
| [The simulation hangs when a fault strikes a node that is starting on a slow disk](the-simulation-hangs-when-a-fault-meets-a-slow-start.md) | fixed | `TestAFaultWaitsForASlowStart` |
| [The system shard has a leader that nobody can find](the-system-shard-has-a-leader-that-nobody-can-find.md) | fixed | `TestALoneFounderThatHasGrownAtHomeStopsWhenItMeetsItsCluster` |
| [Two stateless replicas keep the leadership from a slow sound one](two-stateless-replicas-keep-the-lead-from-a-slow-sound-one.md) | fixed | `TestStatelessReplicasHandTheLeadershipToASlowSoundOne` |
| [The watchers of a large commit exhaust a node's memory](watchers-of-a-large-commit-exhaust-memory.md) | fixed | `TestALimitedChronicleDoesNotDecodeALargeCommit` |
| [Watchers of one large commit take nodes far past their memory](watchers-of-a-large-commit-fill-the-nodes.md) | fixed | `TestOnlyALargePageOfHistoryWaitsForATurn` |
| [What a follower puts off is sent again for every read](what-a-follower-puts-off-is-sent-again-for-every-read.md) | fixed | `TestReadsDoNotMultiplyWhatAFollowerPutsOff` |

### Other promise

| Bug | Status | Test |
|---|---|---|
| [A `begin` or a `commit` divides MCP calls that were sent together](a-begin-or-a-commit-divides-mcp-calls-that-were-sent-together.md) | **partly fixed** | `TestACallThatBeginsNothingDoesNotDivideABatch` |
| [A cleared directory brings back old packages](a-cleared-directory-brings-back-old-packages.md) | **open** | `TestAClearedDirectoryLeavesNoMisleadingStamp` |
| [A cleared directory comes back half if a subdirectory is made again](a-cleared-directory-comes-back-half.md) | **open** | `TestAClearedDirectoryLeavesNoMisleadingStamp` |
| [A commit of many long paths is refused](a-commit-of-many-long-paths-is-refused.md) | **open** | `TestACommitMayHaveManyEntriesWithLongPaths` |
| [A first export refuses an agent's file that a visited branch has too](a-first-export-refuses-a-file-that-a-visited-branch-has-too.md) | **open** | `TestAFirstExportTakesAnAgentsFileThatAVisitedBranchHasToo` |
| [A large rename is given up on a busy node](a-large-rename-is-given-up-on-a-busy-node.md) | **partly fixed** | `TestAGrowingCommitStaysOnANodeThatIsOnlyBusy` |
| [A late export is refused after a lone node has grown into a cluster](a-late-export-is-refused-after-a-lone-node-has-grown.md) | **open** | `TestANodeThatJoinsIsNoConfirmation` |
| [A released transaction reserves again after a restart](a-released-transaction-reserves-again-after-a-restart.md) | **partly fixed** | `TestAReleasedTransactionReservesNothingAfterARestart` |
| [A repeated commit names no path once a swap's text has come back](a-repeated-commit-names-no-path-after-a-swap-comes-back.md) | **partly fixed** | `TestARepeatNamesALostSwapWhoseTextHasComeBack` |
| [A reservation outlasts its twenty minutes](a-reservation-outlasts-its-twenty-minutes.md) | **open** | `TestAReservationEndsInTwentyMinutesHoweverItIsInterrupted` |
| [An export stops once `ident` is taken off a file](an-export-stops-once-ident-is-taken-off-a-file.md) | **open** | `TestAnExportGoesOnOnceIdentIsTakenOffAnExpandedFile` |
| [Appends can take a file just past its limit](appends-can-take-a-file-just-past-its-limit.md) | **open** | `TestAnAppendBeneathALargeOneCountsTowardsAFilesLimit` |
| [With autotools, each task configures again, and one that fails deletes the Makefile](autotools-reconfigures-in-every-task.md) | **partly fixed** | `TestConfigureDoesNotCauseItsOwnNextRun` |
| [Claude's stop does not commit if a message ends a subagent's wait](claudes-stop-does-not-commit-if-a-message-ends-a-subagents-wait.md) | **open** | `TestNoReportIsAwaitedOnceAMessageHasEndedASubagentsWait` |
| [`--verify` hides a product because of a name that its build never used](verify-hides-a-product-for-a-name-that-it-never-used.md) | **open** | `TestVerifyShowsAProductWhoseSourcesAreUnchanged` |
| [A backup of a half-restored tree succeeds](a-backup-of-a-half-restored-tree-succeeds.md) | fixed | `TestAnInterruptedRestoreFinishes` |
| [A bad sector is not taken for damage, and blocks the moves of its shard](a-bad-sector-blocks-a-shards-moves.md) | fixed | `TestALeaderWithABadSectorHandsOverAndIsReplaced` |
| [A change of route is taken for the leader's death](a-change-of-route-is-taken-for-the-leaders-death.md) | fixed | `TestAChangeOfRouteIsNotTakenForADeath` |
| [A change that is over a limit cannot be taken back](a-change-over-a-limit-cannot-be-taken-back.md) | fixed | `TestScripts/drop` |
| [One script of Codex sees half of a commit](a-codex-script-sees-half-a-commit.md) | fixed | `TestCodexLandsOnlyWholeWork` |
| [A commit over a limit, once it has been cut off, can neither `drop` nor `retry`](a-commit-over-a-limit-that-was-cut-off-can-neither-drop-nor-retry.md) | fixed | `TestAChangeOverALimitCanBeDroppedAfterItsCommitWasCutOff` |
| [A commit that keeps being told "reserved" is aborted](a-commit-that-keeps-being-told-reserved-is-aborted.md) | fixed | `TestACommitThatIsToldReservedAgainAndAgainStaysOpen` |
| [A committed file passes for the mark of an unfinished repository](a-committed-file-passes-for-an-unfinished-repository.md) | fixed | `TestACommittedFileIsNotTakenForAnUnfinishedRepository` |
| [A database that is copied back meets the verification's log](a-database-copied-back-meets-the-verifications-log.md) | fixed | `TestVerifyDestroysNoFileThatItHides` |
| [A directory's time hides new names from `make`](a-directorys-time-hides-new-names-from-make.md) | fixed | `TestProductsAreNoFresherThanTheTree` |
| [After a Codex subagent fails, the model hears no more news](a-failed-codex-subagent-silences-the-news.md) | fixed | `TestCodexLandsOnlyWholeWork` |
| [A file named like the restore's marker stops backups](a-file-named-like-the-restore-marker-stops-backups.md) | fixed | `TestAFileThatIsOnlyNamedLikeTheMarkerIsBackedUp` |
| [A first `export --git` that is killed cannot be run again](a-first-export-that-is-killed-cannot-be-run-again.md) | fixed | `TestAnExportMendsWhatACrashLeft` |
| [A full disk refuses a busy fleet's deletions and outcomes](a-full-disk-refuses-a-busy-fleets-deletions-and-outcomes.md) | fixed | `TestOutcomesFromBeforeADiskFilledKeepNobodyFromDeleting` |
| [A kill during a resume leaves the conversation with no record](a-kill-during-a-resume-loses-the-conversations-record.md) | fixed | `TestARunThatIsKilledAsItResumesKeepsTheConversation` |
| [A commit of more than 5,000 paths can go past a reservation](a-large-commit-goes-past-a-reservation.md) | fixed | `TestEveryPathOfALargeCommitWaitsForAReservation` |
| [A late export is refused after a node has left](a-late-export-is-refused-after-a-node-has-left.md) | fixed | `TestALateExportGoesOnAfterANodeIsDeclaredLost` |
| [After a lost election a shard waits one to two seconds more](a-lost-election-costs-two-more-seconds.md) | fixed | `TestALostElectionIsSoonHeldAgain` |
| [One commit message that is not UTF-8 breaks `log` and `watch` over HTTP](a-message-that-is-not-text-breaks-the-log.md) | fixed | `TestAMessageMustBeText` |
| [A founder that has been moved calls itself down](a-moved-founder-calls-itself-down.md) | fixed | `TestAMovedFounderDoesNotCallItselfDown` |
| [A node in a crash loop is never repaired](a-node-in-a-crash-loop-is-never-repaired.md) | fixed | `TestOutagesAddUpUntilANodeHasStayedUp` |
| [A node that has missed a revocation calls a good token revoked](a-node-that-was-cut-off-calls-a-good-token-revoked.md) | fixed | `TestANodeThatHasMissedARevocationAsksBeforeItRefuses` |
| [A node without a majority is taken for a wrong address](a-node-without-a-majority-is-taken-for-a-wrong-address.md) | fixed | `TestANodeWithoutAMajorityIsNotTakenForAWrongAddress` |
| [A notice asks for a command that cannot clear its conflict](a-notice-asks-for-a-command-that-cannot-clear-it.md) | fixed | `TestAFileThatWasSearchedTooIsNotLeftToCat` |
| [A path that stays in the tree is refused, if a directory on it has the name of a link on it](a-path-is-refused-for-a-directory-that-has-a-links-name.md) | fixed | `TestTheTreeDoesNotLeadOutOfTheMount` |
| [A pause that falls inside `git show` ends a run that follows](a-pause-inside-git-show-ends-a-run-that-follows.md) | fixed | `TestACommandOutlastsAPauseInItsMiddle` |
| [One refused hard link keeps a narrow token's work from landing](a-refused-hard-link-blocks-the-commit.md) | fixed | `TestRunWithANarrowToken` |
| [A removed directory comes back without its empty files](a-removed-directory-comes-back-without-its-empty-files.md) | fixed | `TestLandedWorkWhoseIgnoredFilesAreNotKeptLosesNoEarlierData` |
| [A retry in a mount calls an outage "invalid"](a-retry-in-a-mount-calls-an-outage-invalid.md) | fixed | `TestARetryInAMountFailsWithTheKindOfItsCause` |
| [A revert that fails in a transaction leaves half of itself staged](a-revert-that-fails-leaves-half-staged.md) | fixed | `TestARevertThatFailsHalfwayStagesNothing` |
| [A scrub passes on blocks that are in memory](a-scrub-passes-on-blocks-that-are-in-memory.md) | fixed | `TestAScrubFindsDamageToBlocksThatAreCached` |
| [A server in Claude Code's background keeps its work from landing](a-server-in-claudes-background-keeps-its-work-from-landing.md) | fixed | `TestClaudeLeavesAServerInTheBackground` |
| [A signal can reach another process with the same PID](a-signal-can-reach-another-process-with-the-same-pid.md) | fixed | `TestARefusalStopsTheHarnessAndNoOtherWithItsPID` |
| [A sound seed of the simulation is taken for a hang](a-sound-seed-is-taken-for-a-hang.md) | fixed | `TestASlowMachineIsNoHang` |
| [A node whose disk stays stalled is "up" for ever](a-stalled-disk-is-up-for-ever.md) | fixed | `TestTheReplicasOnAStalledDiskAreRebuilt` |
| [A `stat` clears a conflict over a removal under a directory](a-stat-clears-a-conflict-over-a-removal-under-a-directory.md) | fixed | `TestAStatDoesNotShowWhatHasGoneFromUnderADirectory` |
| [A task that reserves with `mews check --wait` never gets its turn at a hot file](a-task-that-listens-late-never-gets-its-turn.md) | fixed | `TestATaskThatHasLostBeforeItListensStillAsksForItsTurn` |
| [A task that greps, globs, walks or renames a directory can lose for ever](a-task-that-searches-or-renames-loses-for-ever.md) | fixed | `TestATaskHoldsWhatItSearchesWalksOrRenamesAgainstOnlyThoseWhoWouldChangeIt` |
| [A test of long tasks fails on a machine that stalls](a-test-of-long-tasks-fails-on-a-machine-that-stalls.md) | fixed | `TestTasksThatOutlastTheirSnapshots` |
| [After an outage, a second attempt holds others up for half the length of the outage](after-an-outage-writers-wait-for-half-its-length.md) | fixed | `TestATasksAgeIsToldByClusterTime` |
| [An empty log of a failed task deletes the clone and the settings beside it](an-empty-log-deletes-a-clone-and-settings-beside-it.md) | fixed | `TestProductsAreNoFresherThanTheTree` |
| [An export moves the branch that a person switches to](an-export-moves-the-branch-that-a-person-switches-to.md) | fixed | `TestAMoveLeavesAloneABranchThatAPersonHasJustSwitchedTo` |
| [An export with another identity undoes the branch after a node is put back](an-export-with-another-identity-undoes-the-branch-after-a-node-is-put-back.md) | fixed | `TestAnExportWithAnotherIdentityNoticesAClusterThatWasPutBack` |
| [An HTTP commit drops a query that has no `how`](an-http-commit-drops-a-query-that-has-no-how.md) | fixed | `TestAQueryIsNotDroppedFromARead` |
| [An imported history shows in an ignored directory, which then cannot be removed](an-imported-history-shows-in-an-ignored-directory.md) | fixed | `TestAnImportedHistoryIsHiddenInAnIgnoredDirectory` |
| [An imported history shows in listings over HTTP, and keeps its directory from being removed](an-imported-history-shows-over-http-and-keeps-its-directory.md) | fixed | `TestOverHTTPAnImportedHistoryIsNotListedAndGoesWithItsDirectory` |
| [After Ctrl-C, `--continue` finds no conversation, and nothing says why](an-interrupted-conversation-is-not-found-again.md) | fixed | `TestAProgramThatOutlivesAnInterruptedAgentIsNamed` |
| [An old `mews mount` unmounts its successor](an-old-mount-unmounts-its-successor.md) | fixed | `TestNothingIsLeftWaitingForAMount` |
| [`mews append` fails in Codex's sandbox](append-fails-in-codexs-sandbox.md) | fixed | `TestCodexLandsOnlyWholeWork` |
| [Busy files use up a task's turns](busy-files-use-up-a-tasks-turns.md) | fixed | `TestTurnsAtABusyFileCostNoneOnceItIsHot` |
| [`mews chaos --secure` cannot declare a node lost, and reports a stall](chaos-cannot-declare-a-node-of-a-secured-cluster-lost.md) | fixed | `TestANodeOfASecuredClusterIsDeclaredLostWithoutAMajority` |
| [`chmod u-x` in a mount is dropped](chmod-u-x-is-dropped.md) | fixed | `TestTheOwnersBitSaysWhetherAFileIsExecutable` |
| [Claude Code's stop does not commit after a message to a waiting subagent](claude-does-not-commit-after-a-message-to-a-waiting-subagent.md) | fixed | `TestOneLastReportAnswersForAllTheWorkOfASubagentThatWaits` |
| [Codex lands its work, and the run fails, beside a subagent that has missed news](codex-lands-its-work-and-fails-beside-a-stale-subagent.md) | fixed | `TestSubagentsThatGoOn` |
| [Copies of the products that `--verify` rebuilds fill the disk](copies-of-rebuilt-products-fill-the-disk.md) | fixed | `TestReplacedProductsDoNotExceedTheirRoom` |
| [Copying old content spends the disk quota many times over](copying-old-content-spends-the-disk-quota.md) | fixed | `TestNamingAnOldChunkCostsNoMoreThanStoringIt` |
| [`cp -p` fails in a mount for every user but root](cp-p-fails-in-a-mount-for-all-but-root.md) | fixed | `TestAnOrdinaryUserWorksInAMount` |
| [Failed verifications fill the disk with copies of their own output](failed-verifications-fill-the-disk.md) | fixed | `TestCopiesOfDisplacedFilesDoNotFillTheDisk` |
| [The files that wait to be folded have no bound](files-waiting-to-be-folded-have-no-bound.md) | fixed | `TestOnlySoManyLightFilesWaitToBeFolded` |
| [`find -size` with a unit relies on the whole tree](find-size-with-a-unit-relies-on-the-whole-tree.md) | fixed | `TestFindUnderstandsArgumentsThatItHasOverwritten` |
| [Finished work waits after a monitor has expired](finished-work-waits-after-a-monitor-has-expired.md) | fixed | `TestAMonitorThatHasExpiredHasBeenReported` |
| [With `--replicas 5`, the loss of one zone stops a cluster that status calls healthy](five-replicas-do-not-outlive-a-zone.md) | fixed | `TestFiveReplicasWaitForRoomForFive` |
| [Freed blocks take a node past its cache plus 1 GiB](freed-blocks-take-a-node-past-its-memory.md) | fixed | `TestTheHeapLeavesRoomForWhatIsHeldOutsideIt` |
| [Garbage after a manifest stops a node that has a sound spare](garbage-after-a-manifest-stops-a-node-with-a-sound-spare.md) | fixed | `TestEitherManifestIsEnough` |
| [Git cannot move or remove a link that leads out of the tree](git-cannot-move-or-remove-a-link-that-leads-out.md) | fixed | `TestGitMovesAndRemovesALinkThatLeadsOut` |
| [`git commit` fails for good once the task's commits add up to 190 MB](git-commit-fails-once-the-tasks-commits-add-up.md) | fixed | `TestManyCommitsShareALargeFile` |
| [Git loses its colors beside a large file](git-loses-its-colors-beside-a-large-file.md) | fixed | `TestALargeFileDoesNotChangeHowGitPrintsToATerminal` |
| [`mews grep -c` never clears its own conflict](grep-that-counts-never-clears-its-own-conflict.md) | fixed | `TestCommands/ripgrep_flags` |
| [HTTP commits fail once a node has been removed](http-commits-fail-once-a-node-has-been-removed.md) | fixed | `TestAllThatBeginAnswersMayBePassedOn` |
| [Junk under the history's name stops git for everybody](junk-under-the-historys-name-stops-git-for-everybody.md) | fixed | `TestNoCommitTurnsGitAgainstOthers` |
| [Kept work never lands if it is resumed with `--no-repair`](kept-work-never-lands-with-no-repair.md) | fixed | `TestKeptWorkLandsWhenItIsResumedWithNoRepair` |
| [`node remove` waits for a node that stands aside, and does not say so](node-remove-waits-unexplained-for-a-node-that-stands-aside.md) | fixed | `TestAdviceNamesANodeThatStandsAsideInTheWayOfARemoval` |
| [With `--json-schema`, nothing is repaired at the stop](nothing-is-repaired-with-json-schema.md) | fixed | `TestClaudeLandsOnlyWholeWork` |
| [`mews put` fails if its input outlasts the retention time](put-fails-if-its-input-outlasts-the-retention-time.md) | fixed | `TestAnUploadMayOutlastTheRetentionTime` |
| [Random tests of swaps fail on a machine that stalls](random-tests-of-swaps-fail-on-a-machine-that-stalls.md) | fixed | `TestAnyRetryCanBeFinished` |
| [Revoking your own name exits with 1](revoking-your-own-name-exits-with-1.md) | fixed | `TestAnAdminCanRevokeItsOwnName` |
| [`mews run` drops some environment variables](run-drops-some-environment-variables.md) | fixed | `TestARunPassesOnVariablesThatAShellCannotName` |
| [`status --wait` calls it safe to stop one of two nodes](status-calls-it-safe-to-stop-one-of-two-nodes.md) | fixed | `TestItIsNotSafeToStopOneOfTwoReplicas` |
| [`mews status --wait` calls it safe to stop the only way round a cut link](status-calls-it-safe-to-stop-the-only-relay.md) | fixed | `TestItIsNotSafeToStopTheOnlyWayRoundACutLink` |
| [`mews status` has no advice for a shard without a majority](status-has-no-advice-for-a-shard-without-a-majority.md) | fixed | `TestStatusAdvisesOnAShardWithoutAMajority` |
| [`mews status` is silent while one zone has most of a shard](status-is-silent-while-one-zone-has-most-of-a-shard.md) | fixed | `TestStatusSaysWhileOneZoneHasMostOfAShard` |
| [`tar` fails, saying that a file changed as it was read](tar-says-that-a-file-changed-as-it-was-read.md) | fixed | `TestScripts/a-read-does-not-change-the-time-of-an-append-that-has-landed` |
| [Tests of expiry fail on a machine that stalls](tests-of-expiry-fail-on-a-machine-that-stalls.md) | fixed | `TestLongRuns` |
| [Tests of reservations and of timeouts fail on a machine that stalls](tests-of-reservations-and-timeouts-fail-on-a-machine-that-stalls.md) | fixed | `TestAYoungerWriterWaitsForAReservationAndAnOlderDoesNot` |
| [The last watchers of a large commit time out](the-last-watchers-of-a-large-commit-time-out.md) | fixed | `TestAWatcherOutlastsItsTimeoutInAQueueThatMoves` |
| [A long task starves on a file that changes once a minute](the-seventeenth-writer-breaks-a-firm-reservation.md) | fixed | `TestAFirmHolderKeepsAFileThatManyWantOnlyNowAndThen` |
| [`Transact` gives up when a doomed attempt was running a command](transact-gives-up-when-a-doomed-attempt-runs-a-command.md) | fixed | `TestADoomedAttemptIsRedoneHoweverItReportsItsCancellation` |
| [Two drains at once empty a zone](two-drains-at-once-empty-a-zone.md) | fixed | `TestTwoDrainsAtOnceDoNotEmptyAZone` |
| [Two versions that cannot mix accept each other](two-versions-that-cannot-mix-accept-each-other.md) | fixed | `TestAWireIsOnlyForMembersOfThisVersion` |
| [Unread scrapes keep the metrics from everyone](unread-scrapes-keep-the-metrics-from-everyone.md) | fixed | `TestUnreadScrapesDoNotKeepTheMetricsFromOthers` |
| [`--verify` hides a file that was linked into place from a temporary one](verify-hides-a-hard-link-to-a-temporary-file.md) | fixed | `TestVerifyPassesOnASoundTree` |
| [`--verify` is refused for good after an install that had nothing to do](verify-refuses-after-an-install-that-only-reads.md) | fixed | `TestVerifyDoesNotCountOnPackagesOfAnotherLockFile` |
| [`--verify` refuses an honest task that is run with `bash -o pipefail`](verify-takes-a-shell-option-for-a-script.md) | fixed | `TestVerifyTakesNoShellOptionForAScript` |
| [What a verification wrote under its own ignore rule stays in the kept work](what-verify-ignored-stays-in-the-kept-work.md) | fixed | `TestWhatVerifyHasIgnoredGoesWithItsRule` |
| [Without `begin`, MCP lands the calls ahead of a failed one](without-begin-mcp-lands-the-calls-ahead-of-a-failed-one.md) | fixed | `TestWithoutBeginCallsThatWereSentTogetherDoNotLandInPart` |
