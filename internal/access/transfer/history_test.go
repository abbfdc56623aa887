package transfer_test

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestAnImportedHistoryIsInNobodysWay(t *testing.T) {
	ctx, c := t.Context(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	repo, history := newRepo(t, "echo PK >a"), "repo/"+workspace.HistoryName
	_, err := transfer.Import(ctx, c, repo.dir, "repo", transfer.Options{NoHistory: true})
	must(t, err)
	mirror := newDisk(t)
	mustExport(t, c, "repo", mirror.dir, 1)
	look := func(tx *client.Txn) (seen []string) {
		note := func(path string, _ workspace.Kind) error { seen = append(seen, path); return nil }
		names, err := fs.Glob(tx, "repo/*")
		must(t, errors.Join(err, tx.Walk("repo", note), tx.Glob("repo/**", note)))
		return append(seen, names...)
	}
	earlier, err := c.Begin(ctx)
	must(t, err)
	before := look(earlier)
	if _, err := c.Peek(ctx, history); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a history was kept that was not wanted (%v)", err)
	}

	sum, err := transfer.Import(ctx, c, repo.dir, "repo", transfer.Options{})
	if err != nil || sum.History != 1 {
		t.Fatalf("import: %+v (%v)", sum, err)
	}
	if conflicts, err := earlier.Check(); err != nil || len(conflicts) > 0 {
		t.Errorf("the history conflicts with listings and searches: %v (%v)", conflicts, err)
	}
	tx, err := c.Begin(ctx)
	must(t, err)
	if after := look(tx); !slices.Equal(after, before) {
		t.Errorf("listings and searches show %q, and showed %q", after, before)
	}
	mustExport(t, c, "repo", mirror.dir, 0)
	out := newDisk(t)
	_, err = transfer.Export(ctx, c, tx, "repo", out.dir, transfer.Options{})
	must(t, err)
	out.expect("ls -A", "a")

	commit(t, c, "as rm -r does it", func(tx *client.Txn) error { return errors.Join(tx.Remove("repo/a"), tx.Remove("repo")) })
	if _, err := c.Peek(ctx, history); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the history outlived its directory (%v)", err)
	}
}

func TestAnImportedHistoryTakesNoFilesPlace(t *testing.T) {
	ctx, c := t.Context(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	_, err := transfer.Import(ctx, c, newRepo(t, "echo mine >.mews-history").dir, "repo", transfer.Options{})
	must(t, err)
	out := newDisk(t)
	tx, err := c.Begin(ctx)
	must(t, err)
	_, err = transfer.Export(ctx, c, tx, "repo", out.dir, transfer.Options{})
	must(t, err)
	out.expect("cat .mews-history", "mine")
}

func TestAnImportRunsNothingThatARepositoryNames(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	origin := newRepo(t, "echo 1 >a")
	origin.sh("echo 2 >a; git commit -qam second; echo 3 >a; git commit -qam third; git config uploadpack.allowfilter true")
	partial := newDisk(t)
	partial.sh("git clone -q --depth 2 --filter=blob:none file://" + origin.dir + " .; git config remote.origin.uploadpack 'touch " + partial.dir + "/ran; false'")
	sum, err := transfer.Import(t.Context(), c, partial.dir, "repo", transfer.Options{})
	if err != nil || sum.History != 2 {
		t.Fatalf("import of a shallow and partial clone: %+v (%v)", sum, err)
	}
	partial.expect("ls", "a")
}
