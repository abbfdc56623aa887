package transfer_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// The first two nodes commit while the third is down. The first dies, the second is put back, and an operator has the
// cluster go on. It is then given the outcome of the export's marker again, as if that shard had lost nothing.
func TestAnExportNoticesALossInOnlySomeShards(t *testing.T) {
	for _, how := range []string{"lost", "confirmed"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, nodetest.Options{})
			d, old := mirrored(t, cluster.Client(), "tree", "out"), t.TempDir()
			awaitShards(t, cluster.Client(), (*api.ShardStatus).GetUnderReplicated)
			cluster.Stop(2)
			cluster.Stop(1)
			must(t, os.CopyFS(old, os.DirFS(cluster.Config(1).Dir)))
			cluster.Restart(1)
			put(t, cluster.Client(0, 1), "tree/lost", "2")
			mustExport(t, cluster.Client(0, 1), "tree", d.dir, 1)
			cluster.Stop(0)
			cluster.Stop(1)
			second := cluster.Config(1)
			if second.Dir = old; how == "lost" { // nothing shows that it is old
				second.World.Memory, second.World.SystemDisk = vfs.NewMem(), vfs.NewMem()
			} else {
				cluster.Config(0).Dir = t.TempDir()
				cluster.Restart(0)
			}
			cluster.Restart(1)
			cluster.Restart(2)

			c, marker := cluster.Client(1), markerOf(t, d.dir)
			until(t, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if how == "lost" {
					_ = c.DeclareLost(ctx, cluster.Config(0).Name) // it holds even if the call fails
				} else {
					_ = c.ConfirmDisk(ctx, second.Name) // it is refused while there is no need
				}
				now, err := c.Begin(ctx)
				if err != nil || now.Proxy().Recoveries() == 0 || now.Snapshot() <= marker.Birth() {
					return false
				}
				_, errRead := now.ReadDir("tree")
				_, errOutcome := c.Outcome(ctx, marker)
				return errRead == nil && errOutcome == nil
			})
			awaitShards(t, c, (*api.ShardStatus).GetUnavailable)
			for range 2 {
				if _, err := export(t, c, "tree", d.dir, ""); err == nil || !strings.Contains(err.Error(), `declared lost, in 1 files, such as ["lost"]`) {
					t.Fatalf("the export said %v", err)
				}
			}
			if how == "confirmed" {
				rewriteNote(d, 1, 0)
				mustRefuse(t, c, "tree", d.dir, "", "cannot tell new work from a lost commit in 1 files")
			}
			mustOverwrite(t, c, "tree", d.dir)
			_, err := export(t, c, "tree", d.dir, "anew")
			must(t, err)
			d.expect("git ls-files lost; git ls-tree anew lost", "")
		})
	}
}

// The branches rightly have files that mews lacks: a filtered one that agents removed, and one that no import brought in.
func TestAnExportGoesOnAfterANodeIsRightlyDeclaredLost(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	c := cluster.Client(1)
	filtered, sparse := newEncrypted(t), importSparse(t, c, "sparse")
	importFiles(t, c, filtered, "filtered")
	exportBoth := func(commits int64) {
		t.Helper()
		for from, d := range map[workspace.Path]disk{"filtered": filtered, "sparse": sparse} {
			for i := range commits {
				put(t, c, fmt.Sprint(from, "/new", i), fmt.Sprint(commits))
			}
			if sum, err := export(t, c, from, d.dir, "agents"); err != nil || sum.Commits != commits {
				t.Fatalf("%s: the export said %+v, %v", from, sum, err)
			}
		}
	}
	exportBoth(1)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("filtered/a.key") })
	sparse.sh("git rm -q --sparse out/b; git commit -qm theirs")
	importFiles(t, c, sparse, "sparse")
	exportBoth(2)

	awaitShards(t, c, (*api.ShardStatus).GetUnderReplicated)
	cluster.Stop(0)
	until(t, func() bool { return c.DeclareLost(t.Context(), cluster.Config(0).Name) == nil })
	exportBoth(3)
	filtered.expect("git show agents:a.key", "frperg")
	sparse.expect("git show agents:out/b; grep -c recoveries .git/mews/agents/note", "1\n1")
}

func TestAnExportNoticesALossInAFileThatHasBeenEditedSince(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	d.sh("echo lost >> a; git commit -qam lost")
	pretendRecovery(d, 0)
	put(t, c, "tree/a", "edited")
	put(t, c, "tree/b", "new")
	for range 2 {
		mustRefuse(t, c, "tree", d.dir, "", `declared lost, in 1 files, such as ["a"]`)
	}
	d.expect("git log -1 --format=%s", "lost")
}

func TestAnExportWithUnsafeLinksNoticesALoss(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	commit(t, c, "", func(tx *client.Txn) error { return tx.Symlink("/etc", "tree/link") })
	mustExport(t, c, "tree", d.dir, 0)
	d.sh("echo lost >> a; git commit -qam lost")
	pretendRecovery(d, 0)
	m, err := transfer.OpenMirror(c, "tree", d.dir, "", transfer.Options{UnsafeLinks: true})
	must(t, err)
	defer m.Close()
	if _, err := m.Export(t.Context()); err == nil || !strings.Contains(err.Error(), `declared lost, in 1 files, such as ["a"]`) {
		t.Errorf("the export said %v", err)
	}
}

func TestNoChangeSinceARecoveryIsTakenForALoss(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	for _, name := range []string{"edited", "removed", "dir/f"} {
		put(t, c, "tree/"+name, "old")
	}
	commit(t, c, "", func(tx *client.Txn) error {
		return errors.Join(tx.Symlink("/etc", "tree/unsafe"), tx.Symlink(strings.Repeat("x", 4096), "tree/long"))
	})
	mustExport(t, c, "tree", d.dir, 3)
	pretendRecovery(d, 0)
	for _, name := range []string{"a", "removed", "dir/f", "dir", "unsafe", "long"} {
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/" + name) })
	}
	for _, name := range []string{"edited", "a/f", "dir", "unsafe", "long"} {
		put(t, c, "tree/"+name, "new")
	}
	mustExport(t, c, "tree", d.dir, 8)
	d.expect("git ls-files", "a/f\ndir\nedited\nlong\nunsafe")
}

func TestALateExportAfterARecoveryUndoesNoLostCommit(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, lost := range map[workspace.Path]string{"made": "echo lost > b", "edited": "echo lost > a", "removed": "rm a"} {
		d := mirrored(t, c, from, "out")
		d.sh(lost + "; git add -A; git commit -qm lost")
		pretendRecovery(d, 1)
		for range 2 {
			mustRefuse(t, c, from, d.dir, "", "cannot tell new work from a lost commit in 1 files")
		}
		d.expect("git log -1 --format=%s", "lost")
		mustOverwrite(t, c, from, d.dir)
		put(t, c, string(from)+"/next", "1")
		mustExport(t, c, from, d.dir, 1)
	}
}

func TestALateExportGoesOnOnceARecoveryHasBeenSeenToLoseNothing(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	pretendRecovery(d, 1)
	mustExport(t, c, "tree", d.dir, 0)
	put(t, c, "tree/a", "edited")
	rewriteNote(d, 1, 0)
	if sum := mustExport(t, c, "tree", d.dir, 1); !strings.Contains(sum.Snapshot, "no longer keeps") {
		t.Errorf("the export said %+v", sum)
	}
}

func TestAComparisonThatOutlastsTheRetentionTimeStopsTheExport(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	d := mirrored(t, cluster.Client(), "tree", "out")
	d.sh("echo lost >> a; git commit -qam lost")
	pretendRecovery(d, 0)
	var begun atomic.Int32
	c := tampered(t, cluster.Addrs()[0], func(r *api.BeginResponse) {
		if begun.Add(1) == 1 { // the comparison's
			r.Snapshot = 1
		}
	})
	mustRefuse(t, c, "tree", d.dir, "", "cannot tell new work from a lost commit in the tree")
	d.expect("git log -1 --format=%s", "lost")
}

func TestARecoveryJustBeforeASnapshotIsNotPassedOver(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	d := mirrored(t, cluster.Client(), "tree", "out")
	d.sh("echo lost >> a; git commit -qam lost")
	rewriteNote(d, 1, 0)
	c := tampered(t, cluster.Addrs()[0], func(r *api.BeginResponse) { r.Issued.Recoveries, r.Issued.Confirmations = 1, 1 })
	mustRefuse(t, c, "tree", d.dir, "", "during the export; run it again")
	mustRefuse(t, c, "tree", d.dir, "", "cannot tell new work from a lost commit")
}

func TestAnExportReplacesNoChangeThatTheClusterHasLostUnnoticed(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, change := range map[workspace.Path]func(*client.Txn) error{
		"edited":  func(tx *client.Txn) error { return tx.WriteFile("edited/a", []byte("edited"), 0o644) },
		"moved":   func(tx *client.Txn) error { return tx.Rename("moved/a", "moved/c") },
		"removed": func(tx *client.Txn) error { return tx.Remove("removed/a") },
	} {
		d := mirrored(t, c, from, "out")
		d.sh("echo lost | tee -a a > b; git add -A; git commit -qm lost")
		rewriteNote(d, 0, 0)
		commit(t, c, "", change)
		for range 2 {
			mustRefuse(t, c, from, d.dir, "", `may undo a commit which the cluster has lost, since it did not have "a"`)
		}
		d.expect("git log -1 --format=%s", "lost")
		m, err := transfer.OpenMirror(c, from, d.dir, "", transfer.Options{Overwrite: true})
		must(t, err)
		_, err = m.Export(t.Context())
		must(t, errors.Join(err, m.Close()))
		d.expect("git ls-files b", "")
		d.clonesAs(c, from)
		put(t, c, string(from)+"/a", "next")
		mustExport(t, c, from, d.dir, 1)
	}
}

func TestNoRunOfOrdinaryCommitsIsTakenForALoss(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importConverted(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	write := func(name string, data []byte, mode os.FileMode) func(*client.Txn) error {
		return func(tx *client.Txn) error { return tx.WriteFile("tree/"+name, data, mode) }
	}
	link := func(target string) func(*client.Txn) error {
		return func(tx *client.Txn) error {
			return errors.Join(tx.Remove("tree/plain"), tx.Symlink(target, "tree/plain"))
		}
	}
	move := func(from, to string) func(*client.Txn) error {
		return func(tx *client.Txn) error { return tx.Rename("tree/"+from, "tree/"+to) }
	}
	for _, change := range []func(*client.Txn) error{
		write("new", []byte("1"), 0o644), write("w.bat", []byte("b\r\n"), 0o644), write("w.bat", []byte("c\r\n"), 0o755),
		write("large.bat", noise(1<<20), 0o644), write("large.bat", nil, 0o644), move("d", "e"), move("e/w.bat", "new"),
		link("new"), link("/etc"), link("w.bat"), link(strings.Repeat("x", 4096)), link("new"),
		write(".gitattributes", nil, 0o644), write("x.bat", []byte("x"), 0o644), move("v.c", "d"), move("new", "plain"),
	} {
		commit(t, c, "", change)
	}
	_, err := export(t, c, "tree", d.dir, "")
	must(t, err)
	d.sh("git log --format=%s | (! grep Snapshot)")
	d.expect("git ls-files | xargs", ".gitattributes d e/.gitattributes e/v.c large.bat plain w.bat x.bat")
}

func TestAnExportNoticesALossThatTheClusterHasNot(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	d.sh("echo lost > b; git add b; git commit -qm lost")
	rewriteNote(d, 1, 0)
	var breach error
	if _, err := export(t, c, "tree", d.dir, ""); err == nil && d.sh("git ls-files b") == "" {
		breach = errors.New("the export undid the commit")
	}
	knownbug.Expect(t, "an-export-misses-a-loss-that-the-cluster-has-missed", breach, "undid the commit")
}

// tampered returns a client of a node, whose answers to Begin are changed once an export has left its marker.
func tampered(t *testing.T, addr string, change func(*api.BeginResponse)) *client.Client {
	var marked atomic.Bool
	c, err := client.Dial([]string{proxyFor(t, addr, func(method string, forward func() (*emptypb.Empty, error)) (*emptypb.Empty, error) {
		response, err := forward()
		if method == api.Mews_Outcome_FullMethodName {
			marked.Store(true)
		}
		if err != nil || method != api.Mews_Begin_FullMethodName || !marked.Load() {
			return response, err
		}
		var begun api.BeginResponse
		if err := proto.Unmarshal(response.ProtoReflect().GetUnknown(), &begun); err != nil {
			return nil, err
		}
		change(&begun)
		changed, err := proto.Marshal(&begun)
		response.ProtoReflect().SetUnknown(changed)
		return response, err
	})})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// pretendRecovery makes the note say that an export left the branch where it is, and that a node has been
// confirmed since. The branch's place stays at its snapshot, unless another is given.
func pretendRecovery(d disk, through workspace.Timestamp) { rewriteNote(d, through, 1) }

func rewriteNote(d disk, through workspace.Timestamp, recoveries int) {
	name := filepath.Join(d.dir, ".git/mews", d.sh("git branch --show-current"), "note")
	text, err := os.ReadFile(name)
	must(d.t, err)
	var note map[string]json.RawMessage
	var places map[string]workspace.Timestamp
	must(d.t, json.Unmarshal(text, &note))
	must(d.t, json.Unmarshal(note["places"], &places))
	for _, at := range places {
		through = cmp.Or(through, at)
	}
	note["recoveries"], note["confirmations"] = fmt.Append(nil, recoveries), fmt.Append(nil, recoveries)
	note["places"], err = json.Marshal(map[string]workspace.Timestamp{d.sh("git rev-parse HEAD"): through})
	must(d.t, err)
	text, err = json.Marshal(note)
	must(d.t, errors.Join(err, os.WriteFile(name, text, 0o600)))
}

func until(t *testing.T, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatal("it has not happened in five minutes")
		}
	}
}

func awaitShards(t *testing.T, c *client.Client, unfit func(*api.ShardStatus) bool) {
	t.Helper()
	until(t, func() bool {
		status, err := c.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Shards, unfit)
	})
}

func markerOf(t *testing.T, dir string) workspace.TxnID {
	repo, err := gitrepo.OpenOrCreate(dir)
	must(t, err)
	branch, err := repo.Claim("")
	must(t, err)
	defer branch.Close()
	text, err := os.ReadFile(branch.Note)
	must(t, err)
	var note struct{ Marker workspace.TxnID }
	must(t, json.Unmarshal(text, &note))
	return note.Marker
}

func TestALateExportGoesOnAfterANodeIsDeclaredLost(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	c := cluster.Client(0)
	d := mirrored(t, c, "tree", "out")
	awaitShards(t, c, (*api.ShardStatus).GetUnderReplicated)
	cluster.Stop(2)
	until(t, func() bool { return c.DeclareLost(t.Context(), cluster.Config(2).Name) == nil })
	put(t, c, "tree/new", "1")
	rewriteNote(d, 1, 0)
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/new", "2")
	if sum := mustExport(t, c, "tree", d.dir, 1); sum.Snapshot != "" {
		t.Errorf("the next export said %+v", sum)
	}
}
