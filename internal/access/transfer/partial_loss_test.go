package transfer_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// One node stands in for a larger cluster. It is put back to an old copy, and then
// given the outcome of the export's marker again, as if that shard had lost nothing.
func TestAnExportNoticesALossInOnlySomeShards(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	d, config, old := mirrored(t, cluster.Client(), "tree", "out"), cluster.Config(0), t.TempDir()
	cluster.Stop(0)
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/lost", "2")
	mustExport(t, cluster.Client(), "tree", d.dir, 1)
	cluster.Stop(0)
	config.Dir, config.World.Memory = old, vfs.NewMem()
	cluster.Restart(0)
	c := cluster.Client()
	marker := markerOf(t, d.dir)
	for { // until the cluster's time has passed that of the last export, as it would have with the system shard whole
		now, err := c.Begin(t.Context())
		if must(t, err); now.Snapshot() > marker.Birth() {
			break
		}
	}
	_, err := c.Outcome(t.Context(), marker)
	must(t, err)

	hasLost := func(branch string) bool {
		return exec.CommandContext(t.Context(), "git", "-C", d.dir, "cat-file", "-e", branch+":lost").Run() == nil
	}
	var wrong error
	if _, err := export(t, c, "tree", d.dir, ""); err == nil && hasLost("HEAD") {
		wrong = errors.New("the branch keeps a file that the cluster has lost")
	}
	knownbug.Expect(t, "an-export-does-not-notice-a-loss-in-only-some-shards", wrong, "keeps a file")

	_, err = export(t, c, "tree", d.dir, "anew")
	if must(t, err); hasLost("anew") {
		t.Error("so does a new branch")
	}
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
