package main

// simulation runs seeds until the history checker reports one of these breaches.
func simulation(breaches string) guard {
	return guard{"internal/verify/sim", "TestSeeds", []string{"-seeds=1-1000"}, `promises were broken: .*\b(` + breaches + `):.*`}
}

const wrongAnswer = "wrong-read|partial-commit|lost-commit"

var twoWinners = guard{"internal/verify/sim", "TestSeeds", []string{"-seeds=1-1000"}, `wrong-swap in .*it committed, though.*`}

// sweep is a test that steps into a sweep, where the simulation's window is too narrow.
func sweep(test, says string) guard {
	return guard{pkg: "internal/service/steward", test: test, says: says}
}

const lostChunk = "a committed chunk is missing"

var (
	heads         = guard{pkg: "internal/state/shard", test: "TestHeadsChangeNothing", says: "the head of .* is wrong"}
	collectedHead = guard{pkg: "internal/state/shard", test: "TestAHeadServesNoSnapshotThatHasBeenCollected", says: "is absent at 15"}
)

// damageSeeds runs seeds until the damage at the end of one does this harm.
func damageSeeds(says string) guard {
	return guard{"internal/verify/sim", "TestSeeds", []string{"-seeds=1-1000"}, says}
}

func pebblePanics(test string) guard {
	return guard{pkg: "internal/node", test: test, says: "unknown metadata type"}
}

var overtaking = guard{pkg: "internal/replication", test: "TestASuccessorWaitsForWhatIsStillBeingDelivered", says: "could overtake a dead process's frame"}

func onALine(test, says string) guard {
	return guard{pkg: "internal/service/guard", test: test, says: says}
}

func outlasting(says string) guard {
	return guard{pkg: "client", test: "TestTasksThatOutlastTheirSnapshots", says: says}
}

func amongDoors(test, says string) guard {
	return guard{"internal/verify/given", test, []string{"-rapid.checks=1000", "-rapid.shrinktime=0", "-rapid.nofailfile"}, says}
}

var unshown = amongDoors("TestMCPDestroysOnlyWhatItHasShown", "was never shown")

func amongRivals(says string) guard {
	return guard{"cmd/mews", "TestGitLosesNoCommitAmongRivals", []string{"-git-invocations=3000", "-test.parallel=4"}, says}
}

func comparing(says string) guard { return guard{pkg: "client", test: "TestComparing", says: says} }

func searching(test, says string) guard {
	return guard{pkg: "internal/access/search", test: test, says: says}
}

var defences = []defence{
	// Validation.
	{
		name: "read-validation", file: "internal/service/commit/txn.go",
		with:    "if p != workspace.Root {\n\t\tt.reads = ",
		without: "if p != workspace.Root && why != workspace.Read {\n\t\tt.reads = ",
		guard:   simulation("missed-conflict|not-serializable"),
	},
	{
		name: "listing-validation", file: "internal/service/commit/txn.go",
		with:    "if why != workspace.Read {",
		without: "if why == workspace.Walked {",
		guard:   simulation("missed-conflict|not-serializable"),
	},
	{
		name: "search-validation", file: "internal/service/replica/validate.go",
		with:    "return j.trySearch(ctx, g, k)",
		without: "c, broken, err := j.trySearch(ctx, g, k)\nreturn c, broken && c.Effect != workspace.Modified, err",
		guard:   simulation("missed-conflict|not-serializable"),
	},
	{
		name: "write-validation", file: "internal/state/shard/tree.go",
		with:    "if uint64(latest.At) <= w.Since {",
		without: "if true {",
		guard:   simulation("missed-conflict|not-serializable"),
	},
	{
		name: "parent-guard", file: "internal/service/commit/plan.go",
		with:    "p.plan.guards = append(p.plan.guards, madeIn)",
		without: "p.plan.locked = append(p.plan.locked, madeIn)", // still named in an abort, but never its cause
		guard:   simulation("missed-conflict|not-serializable"),
	},
	{
		name: "took-tree-guard", file: "internal/service/commit/plan.go",
		with:    "p.plan.guards = append(p.plan.guards, guard(c.path, workspace.TookTree,",
		without: "p.plan.locked = append(p.plan.locked, guard(c.path, workspace.TookTree,",
		guard:   simulation("missed-conflict|not-serializable"),
	},

	// Snapshots.
	{
		name: "oracle-quorum", file: "internal/service/replica/oracle.go",
		with:    "r.group.CatchUp(ctx)",
		without: "ctx.Err()",
		guard:   simulation("stale-snapshot|wrong-order"),
	},
	{
		name: "read-index", file: "internal/service/replica/read.go",
		with:    "if q.at > r.safe.Load() {",
		without: "if q.at > r.safe.Load() && r.group.Leads() {",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "waiting-for-intents", file: "internal/service/replica/read.go",
		with:    "!view.Quiet() {",
		without: "!view.Quiet() && q.by != nil {", // validation still waits
		guard:   simulation(wrongAnswer),
	},
	{
		name: "honouring-a-push", file: "internal/state/shard/outcome.go",
		with:    "op.Decide.At > standing.Above",
		without: "true",
		guard:   simulation(wrongAnswer + "|missed-conflict"),
	},
	{
		name: "future-timestamps", file: "internal/service/oracle/clock.go",
		with:    "err == nil && ts > now",
		without: "err == nil && ts > now && false",
		guard:   guard{pkg: "client", test: "TestBadRequests", says: `FAIL: TestBadRequests/future_\w+`},
	},
	{
		name: "split-ownership", file: "internal/state/shard/split.go",
		with:    "st.next.Span.End = at", // a prepare is checked against it twice, so taking either check away shows nothing
		without: "",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "split-reads", file: "internal/state/shard/shard.go",
		with:    "if !v.Span.Covers(span) {",
		without: "if false {",
		guard:   guard{pkg: "internal/state/shard", test: "TestASplitDealsOutIntentsAndChanges", says: "the old owner answered a read.*"},
	},

	// Outcomes.
	{
		name: "outcome-fencing", file: "internal/service/commit/commit.go",
		with:    "record, err := c.abort(ctx, id, workspace.Fenced)",
		without: "record, err := c.Router.Amend(ctx, &statepb.Amend{Txn: id[:]})\nif err == nil && !record.Decided() {\nreturn workspace.Outcome{Reason: workspace.Fenced}, nil\n}",
		guard:   simulation("changed-outcome"),
	},
	{
		name: "attempt-fencing", file: "internal/state/shard/outcome.go",
		with:    "if standing.Fenced {",
		without: "if standing.Fenced && a.GetDecide() == nil {",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "request-digest", file: "internal/service/commit/commit.go",
		with:    "!bytes.Equal(record.Decision.Digest, t.digest)",
		without: "!bytes.Equal(t.digest, t.digest)",
		guard:   guard{pkg: "client", test: "TestOutcomes", says: `FAIL: TestOutcomes/of_two_bodies\S*`},
	},

	// Collection.
	{
		name: "read-floor", file: "internal/state/shard/shard.go",
		with:    "if oldest < v.Floor {",
		without: "if false {",
		guard:   simulation("wrong-read|partial-commit|missed-conflict|omitted-conflict|not-serializable"),
	},
	{
		name: "stored-floor", file: "internal/state/shard/collect.go",
		with:    "statepb.Store(s.batch, keys.Local(s.id, keys.Floor), s.next.marks())",
		without: "",
		guard:   guard{pkg: "internal/state/shard", test: "TestACrashDuringCollectionChangesNoAnswer", says: "after a crash, a read below the floor was answered"},
	},
	{
		name: "tombstone-takes-older", file: "internal/state/mvcc/mvcc.go",
		with:    "for removal := !changed.Exists(); ; {\n",
		without: "for removal := !changed.Exists(); ; {\nif removal {\nreturn fn(changed)\n}\n",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "touch-floor", file: "internal/state/shard/tree.go",
		with:    "if p.Touched != 0 {",
		without: "if false {",
		guard:   sweep("TestACommitThatStallsAfterFindingItsChunkNeverLandsWithoutIt", lostChunk),
	},
	{
		name: "touch-wait", file: "internal/service/commit/attempt.go",
		with:    "a.clearance.await()",
		without: "true, ctx.Err()",
		guard:   guard{pkg: "client", test: "TestBadRequests", says: `FAIL: TestBadRequests/no_such_chunk`},
	},
	{
		name: "conditional-drop", file: "internal/state/shard/collect.go",
		with:    "found && record.Touched < d.Below",
		without: "found",
		guard:   sweep("TestAChunkThatIsFoundDuringASweepIsKept", lostChunk),
	},
	{
		name: "mark-floor", file: "internal/service/steward/sweep.go",
		with:    "workspace.Timestamp(page.Floor) > m.began",
		without: "false",
		guard:   sweep("TestAFileThatIsRenamedDuringASweepKeepsItsChunk", lostChunk),
	},
	{
		name: "outcomes-with-intents", file: "internal/service/steward/sweep.go",
		with:    "if page.OldestIntent != 0 {",
		without: "if false {",
		guard:   sweep("TestADecisionOutlivesItsIntents", "a decision was dropped before its intent"),
	},

	// Patches.
	{
		name: "swap-validation", file: "internal/service/replica/validate.go",
		with:    "return j.trySwaps(ctx, g, k)",
		without: "return c, false, nil",
		guard:   twoWinners,
	},
	{
		name: "dependent-swaps", file: "api/independent.go",
		with:    "if !ps.Swaps() && !qs.Swaps() {", // they neither queue for the intent nor wait when validated; either alone is enough
		without: "if true {",
		guard:   twoWinners,
	},
	{
		name: "append-validation", file: "internal/state/shard/tree.go",
		with:    "why = workspace.Appended",
		without: "return nil",
		guard:   simulation("missed-conflict"),
	},
	{
		name: "base-of-a-patch", file: "internal/state/mvcc/mvcc.go",
		with:    " || changed.Partial",
		without: "",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "chunks-of-a-fold", file: "internal/state/shard/tree.go",
		with:    "f.Body, len(f.Content.GetChunks()) > 0",
		without: "f.Body, false", // so that the sweep does not see them
		guard:   simulation("wrong-error"),
	},

	// Moving on.
	{
		name: "advance-blind-write", file: "internal/service/commit/commit.go",
		with:    "v.dependencies = p.all()",
		without: "if r.Advancing {\np.locked = nil\n}\nv.dependencies = p.all()",
		guard:   simulation("missed-conflict"),
	},
	{
		name: "advance-old-facts", file: "client/txn.go",
		with:    "if e.Advance != 0 {",
		without: "if false {",
		guard:   simulation("wrong-read"),
	},
	{
		name: "retry-blind-write", file: "client/internal/txn/retry.go",
		with:    "e := Edit{Reads: d.reads.carried(),",
		without: "found = slices.DeleteFunc(found, overChange)\n\te := Edit{Reads: d.reads.carried(),",
		guard:   simulation("omitted-conflict"),
	},
	{
		name: "retry-objections", file: "client/commit.go",
		with:    "req.Reads = append(req.Reads, t.draft.Objections()...)",
		without: "",
		guard:   simulation("laundered"),
	},
	{
		name: "retry-blocking", file: "client/internal/txn/conflicts.go",
		with:    "if len(open) == 0 && d.open.within[p] == 0 {",
		without: "if true {",
		guard:   simulation("laundered"),
	},
	{
		name: "retry-set-aside", file: "client/internal/txn/retry.go",
		with:    "r.takeOut(c)",
		without: "",
		guard:   simulation("wrong-read|aborted-write"),
	},
	{
		name: "retry-rewrite", file: "client/internal/txn/conflicts.go",
		with:    "d.setAside[s.Change.Path] = s",
		without: "_ = s",
		guard:   simulation("laundered"),
	},
	{
		name: "watch-all-shards", file: "internal/service/gateway/watch.go",
		with:    "min(slices.Min(reaches), c.Until)",
		without: "c.Until",
		guard:   simulation("wrong-watch"),
	},

	// Heads.
	{
		name: "head-advance", file: "internal/state/shard/heads.go",
		with:    "if stripe.byHash[hash].is(k) {",
		without: "if false {",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "head-snapshot", file: "internal/state/shard/heads.go",
		with:    " && h.At <= ts",
		without: "",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "head-listing", file: "internal/state/shard/heads.go",
		with:    "if !l.write.Edit {",
		without: "if false {",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "head-memo", file: "internal/state/shard/heads.go",
		with:    "if m.shard.landings.Load() == m.landings {",
		without: "if true {",
		guard:   heads,
	},
	{
		name: "head-shared", file: "internal/state/shard/heads.go",
		with:    "if l.Shared {",
		without: "if false {",
		guard:   heads,
	},
	{
		name: "head-floor", file: "internal/state/shard/heads.go",
		with:    " && ts >= view.Floor",
		without: "",
		guard:   collectedHead,
	},
	{
		name: "head-closed", file: "internal/state/shard/heads.go",
		with:    " && view.Span.Contains(k)",
		without: "",
		guard:   collectedHead,
	},
	{
		name: "head-owner", file: "internal/state/shard/heads.go",
		with:    " && h.owner == s",
		without: "",
		guard:   guard{pkg: "internal/state/shard", test: "TestAReplicaThatIsReplacedLeavesNoHeads", says: "a head has outlived its replica"},
	},
	{
		name: "at-hand-safe", file: "internal/service/replica/athand.go",
		with:    " || at > r.safe.Load()",
		without: "",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "at-hand-intents", file: "internal/service/replica/athand.go",
		with:    "!view.Quiet() &&",
		without: "false &&",
		guard:   simulation(wrongAnswer),
	},
	{
		name: "landed-mark", file: "internal/state/shard/tree.go",
		with:    "s.next.Landed = max(s.next.Landed, at)",
		without: "s.next.Landed = at",
		guard:   guard{pkg: heads.pkg, test: heads.test, says: "landed above the mark"},
	},

	// Lines.
	{
		name: "line-tls", file: "internal/node/line.go",
		with:    " || l.authority != nil && trustIn(l.conn.RemoteAddr()) == exposed",
		without: "",
		guard:   onALine("TestALineTakesAGoodTokenOverTLS", "in the clear: a line was opened"),
	},
	{
		name: "wire-fellow", file: "internal/node/calls.go",
		with:    "trustIn(conn.RemoteAddr()) == fellow",
		without: "true",
		guard:   onALine("TestOnlyANodeGetsAWire", "answered: true"),
	},
	{
		name: "tunnel-fellow", file: "internal/node/mesh.go",
		with:    "trustIn(conn.RemoteAddr()) == fellow",
		without: "true",
		guard:   onALine("TestOnlyANodeGetsAWire", "a tunnel, and was answered: true"),
	},
	{
		name: "line-prefixes", file: "internal/service/gateway/athand.go",
		with:    " || !sees(p)",
		without: "",
		guard:   onALine("TestALineShowsNoMoreThanACall", "the line says"),
	},
	{
		name: "line-lapse", file: "internal/service/guard/guard.go",
		with:    " || g.good(c, list) != nil",
		without: "",
		guard:   onALine("TestALineEndsWithItsToken", "expired: got <nil>"),
	},
	{
		name: "line-lease", file: "internal/service/guard/guard.go",
		with:    " || age >= lease",
		without: "",
		guard:   onALine("TestALineEndsWithItsToken", "revoked: got <nil>"),
	},
	{
		name: "issued-proof", file: "internal/service/guard/issued.go",
		with:    "hmac.Equal(issued.Proof, ",
		without: "!hmac.Equal(nil, ",
		guard:   onALine("TestAForgedProofVouchesForNothing", "the future: got <nil>"),
	},

	// Disks.
	{
		name: "sync-before-ack", file: "internal/replication/writer.go",
		with:    "batch.Commit(pebble.Sync)",
		without: "batch.Commit(pebble.NoSync)",
		guard:   simulation(wrongAnswer + "|changed-outcome"),
	},
	{
		name: "directory-sync", file: "internal/node/store.go",
		with:    "return names.Sync()",
		without: "return nil",
		guard:   guard{"internal/verify/sim", "TestSeeds", []string{"-seeds=1-1000"}, `the cluster stalled.*short of [a-z ]+`},
	},
	{
		name: "failed-read", file: "internal/state/statepb/store.go",
		with:    "if err := closer.Close(); err != nil {",
		without: "if err := closer.Close(); false {",
		guard:   damageSeeds(`an acknowledged commit is now aborted`),
	},
	{
		name: "keep-damaged-store", file: "internal/node/replace.go",
		with:    " && n.membership.MayGiveUpStore(n.ctx)",
		without: "",
		guard:   damageSeeds(`short of recovery from two-bits`),
	},
	{
		name: "scrub", file: "internal/service/membership/damage.go",
		with:    " && !r.Unscrubbed",
		without: "",
		guard:   guard{pkg: "internal/node", test: "TestDamageThatNobodyHasMetCostsNoGoodCopy", says: "still waiting until all three are refilled"},
	},
	{
		name: "lost-beginning", file: "internal/node/damage.go",
		with:    `case !hasManifest && (hasTables || has(".log")):`,
		without: "case false:",
		guard:   guard{pkg: "internal/node", test: "TestAStoreThatHasLostAFileIsNeverTakenForAWholeOne", says: "has been deleted"},
	},
	{
		name: "second-census", file: "internal/service/router/census.go",
		with:    "err != nil || !keys.Tree.Covers(span) {",
		without: "true {",
		guard:   guard{pkg: "internal/node", test: "TestNoChunkIsDroppedOnOneReplicasWord", says: "there is no chunk"},
	},
	{
		name: "blob-footer", file: "internal/node/blobs.go",
		with:    `if !strings.HasSuffix(name, ".blob") {`,
		without: `if strings.HasSuffix(name, "") {`,
		guard:   pebblePanics("TestADamagedFileOfContentsIsNeverServedFrom"),
	},
	{
		name: "blob-rewrite", file: "internal/node/store.go",
		with:    "BlobFileRewriteBegin: blobs.beginRewrite, ",
		without: "",
		guard:   pebblePanics("TestDamageThatARewriteMeetsIsReported"),
	},
	{
		name: "blob-missing", file: "internal/node/store.go",
		with:    "s.options.DisableConsistencyCheck, err = findFiles(c, dir, fail)",
		without: "",
		guard:   pebblePanics("TestAMissingFileIsFoundBeforeARewriteStarts"),
	},
	{
		name: "blob-read-only", file: "internal/node/blobs.go",
		with:    "withoutLogs{options.FS}, true",
		without: "withoutLogs{options.FS}, false",
		guard:   guard{pkg: "internal/node", test: "TestAnOnlyReplicaThatHasLostAFileOfContentsIsLeftAsItIs", says: "the store has been changed"},
	},
	{
		name: "wire-order", file: "internal/replication/wire.go",
		with:    "<-old.ended",
		without: "",
		guard:   overtaking,
	},
	{
		name: "link-order", file: "internal/replication/wire.go",
		with:    "l.delivering.Lock()\n\tdefer l.delivering.Unlock()",
		without: "",
		guard:   overtaking,
	},
	{
		name: "old-disk-wait", file: "internal/replication/witness.go",
		with:    "v.Doubted = true",
		without: "",
		guard:   simulation(wrongAnswer + "|stale-snapshot|changed-outcome"),
	},
	{
		name: "witness-count", file: "internal/replication/witness.go",
		with:    " || seen.Syncs > stored.Syncs",
		without: "",
		guard:   simulation(wrongAnswer + "|stale-snapshot|changed-outcome"),
	},

	// What an agent has been shown, and what it has given up.
	{
		name: "mcp-before-begin", file: "internal/access/mcp/seen.go",
		with:    "s.checks(p, k.whole) ||",
		without: "s.txn != nil && k.whole.seen ||",
		guard:   unshown,
	},
	{
		name: "mcp-edit", file: "internal/access/mcp/edit.go",
		with:    "sight(tx, p, whole, wasEdited)",
		without: "sight(tx, p, whole || true, wasEdited)",
		guard:   unshown,
	},
	{
		name: "mcp-restart", file: "internal/access/mcp/seen.go",
		with:    "case info == nil || s.wasShown(p):",
		without: "case info == nil || !k.part.seen:",
		guard:   unshown,
	},
	{
		name: "rename-redoes-nothing", file: "client/internal/txn/change.go",
		with:    "case c.Op == Remove && c.vacated:",
		without: "case false:",
		guard:   amongDoors("TestNoCommitLandsOverWhatWasNotGiven", `our work \w+ is not in`),
	},
	{
		name: "drop-unstages", file: "client/internal/txn/conflicts.go",
		with:    "if patched { //",
		without: "if false { //",
		guard:   amongDoors("TestNoCommitLandsOverWhatWasNotGiven", "although it was dropped"),
	},

	// What git holds for a task, while others commit.
	{
		name: "git-unrelated-files", file: "internal/access/git/repo/rebase.go",
		with: "r.findCopies(changed, base)",
		without: `if slices.ContainsFunc(changed, func(p string) bool { return slices.Contains(s.Removed, p) }) {
			for p, was := range s.Under { if !was.Exists() { changed = append(changed, p) } }
		}`,
		guard: amongRivals(`(raise|revert) [abc] made a tracked file untracked`),
	},
	{
		name: "git-keeps-versions", file: "internal/access/git/repo/rebase.go",
		with:    "if !s.reapply(p, base[p], work[p], slice.patches[p]) {",
		without: "if !slices.Contains(s.Stranded, p) { s.forget(p) } else {",
		guard:   amongRivals(`these are nowhere: mine-`),
	},
	{
		name: "git-undone-change", file: "internal/access/git/repo/slice.go",
		with:    "t.client.Log(t.ctx, t.name(p), began,",
		without: "if then, _, _ := t.through(t.client.At(t.ctx, began)).read(p); then.Equal(s.Base[p]) { return }\nt.client.Log(t.ctx, t.name(p), began,",
		guard:   amongRivals(`git checkout origin/main~ -- \. brought back [abc]`),
	},

	// Long tasks.
	{
		name: "renewal", file: "client/renew.go",
		with:    "(&Txn{state: s}).glance(pause)",
		without: "",
		guard:   outlasting("FAIL: .*an_idle_follower"),
	},
	{
		name: "renewal-validation", file: "client/renew.go",
		with:    "moved = len(found) == 0; !moved",
		without: "moved = true; !moved",
		guard:   simulation("torn-snapshot|missed-conflict"),
	},
	{
		name: "renewal-uploads", file: "client/spare.go",
		with:    "chunks = append(chunks, unstaged...)",
		without: "_ = unstaged",
		guard:   outlasting("there is no chunk"),
	},
	{
		name: "renewal-set-aside", file: "client/advance.go",
		with:    "err == nil && setAside != nil",
		without: "err == nil && setAside != nil && !check.Advancing",
		guard:   outlasting("overwritten a change that nobody was shown"),
	},
	{
		name: "renewal-while-waiting", file: "client/commit.go",
		with:    "mayRenew && t.renewalDue()",
		without: "false",
		guard:   guard{pkg: "client", test: "TestACommitWaitsForAReservationPastTheRetentionTimeAndSaysForWhom", says: `aborted \(expired\)`},
	},
	{
		name: "spare-chunks", file: "client/spare.go",
		with:    "_ = inParallel(resp.GetMissing(), t.restoreChunk)",
		without: "_ = resp",
		guard:   outlasting("there is no chunk"),
	},
	{
		name: "compare-after-retry", file: "client/internal/txn/seen.go",
		with:    "if !changed[",
		without: "if true || !changed[",
		guard:   comparing("FAIL: .*a_change_that_is_undone"),
	},
	{
		name: "compare-trees", file: "client/compare.go",
		with:    "return pr.judgeTree(p, since)",
		without: "return nil, nil",
		guard:   comparing("FAIL: .*an_empty_directory"),
	},
	{
		name: "compare-removals", file: "client/compare.go",
		with:    "found = append(found, p.Conflict(p.Path, effect, since))",
		without: "",
		guard:   comparing("FAIL: .*a_removal_under_a_rename"),
	},

	// Searches in a mount.
	{
		name: "search-context", file: "internal/access/search/grep.go",
		with:    "readsFiles: g.whole || g.every}",
		without: "readsFiles: g.every}",
		guard:   searching("TestWhatASearchMinds", "no conflict with"),
	},
	{
		name: "search-ignore-files", file: "internal/access/search/ripgrep.go",
		with:    "if count[\"no-ignore\"]+count[\"unrestricted\"] == 0 {",
		without: "if false {",
		guard:   searching("TestManyDirectoriesKeepTheirIgnoreFiles", "printed \"150"),
	},
	{
		name: "search-sample", file: "internal/access/search/view.go",
		with:    "if err == nil && v.searches != nil {",
		without: "if false {",
		guard:   searching("TestWhatASearchMinds", "No files were searched"),
	},
	{
		name: "sample-of-its-own", file: "internal/access/mount/unrelied.go",
		with:    "child = n.sketch(ctx, name, kind)",
		without: "if child == nil { child = n.sketch(ctx, name, kind) }",
		guard:   searching("TestASampleHasNoOldContent", "printed"),
	},
	{
		name: "search-marker", file: "internal/access/search/view.go",
		with:    "return v.tool == \"rg\"",
		without: "return false",
		guard:   searching("TestRipgrepKnowsThatAMountIsARepository", "printed"),
	},
	{
		name: "search-times", file: "internal/access/mount/unrelied.go",
		with:    "a.SetTimes(&dirTime, &dirTime, &dirTime)",
		without: "_ = a",
		guard:   searching("TestSortingByTimePutsOnlyTheTasksOwnEditsLast", "printed"),
	},
	{
		name: "search-open-files", file: "internal/access/mount/list.go",
		with:    "&& !v.listed.Swap(true) {",
		without: "&& false {",
		guard:   searching("TestASearchFindsWhatIsLocalOrStillBeingWritten", "printed"),
	},
	{
		name: "sketch-for-one-view", file: "internal/access/mount/unrelied.go",
		with:    "child.unreliedAt.Load() != at\n",
		without: "child.unreliedAt.Load() != at && child.unreliedAt.Load() != sketched\n",
		guard:   searching("TestNoOtherProcessIsShownASketch", "printed"),
	},
	{
		name: "sketch-of-the-snapshot", file: "internal/access/mount/sketch.go",
		with:    " && m.tx.Proxy().Untouched(p) {",
		without: " {",
		guard:   searching("TestNoOtherProcessIsShownASketch", "printed"),
	},
}
