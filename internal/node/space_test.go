package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A smallDisk says that it has 1 GiB, of which the test decides how much is free. Its reserve is then 128 MiB.
type smallDisk struct {
	vfs.FS
	free atomic.Uint64
	// storeOnly makes it say that nothing else is on it.
	storeOnly atomic.Bool
	// exhausted fails every write until the ballast has been deleted.
	exhausted atomic.Bool
}

const plenty, fivePercent = 900 << 20, 50 << 20

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.free.Load()}
	if !d.storeOnly.Load() {
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, nil
}

func (d *smallDisk) inject(op errorfs.Op) error {
	if op.Kind == errorfs.OpRemove && filepath.Base(op.Path) == "ballast" {
		_, err := os.Stat(op.Path)
		d.exhausted.CompareAndSwap(err == nil, false)
	} else if op.Kind == errorfs.OpFileWrite && d.exhausted.Load() {
		return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
	}
	return nil
}

func onSmallDisks(t *testing.T, o nodetest.Options) (*nodetest.Cluster, *[3]smallDisk) {
	t.Helper()
	t.Parallel()
	disks := new([3]smallDisk)
	o.Configure = func(i int, c *node.Config) {
		disks[i].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(disks[i].inject))
		disks[i].free.Store(plenty)
		c.World.Disk, c.CacheBytes = &disks[i], 8<<20
	}
	return nodetest.Start(t, o), disks
}

func writeFile(t *testing.T, c *client.Client, path string) error {
	return c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteFile(path, []byte(path), 0o644) })
}

func uploadGarbage(t *testing.T, c *client.Client) error {
	_, err := c.Upload(t.Context(), io.LimitReader(rand.Reader, workspace.MaxChunkBytes))
	return err
}

func awaitStatus(t *testing.T, c *client.Client, what string, is func(*api.StatusResponse) bool) {
	t.Helper()
	eventually(t, what, func() bool {
		status, err := c.Status(t.Context())
		return err == nil && is(status)
	})
}

func advises(text string) func(*api.StatusResponse) bool {
	return func(s *api.StatusResponse) bool { return strings.Contains(strings.Join(s.Advice, "\n"), text) }
}

func whole(s *api.StatusResponse) bool {
	return len(s.Advice) == 0 && !slices.ContainsFunc(s.Shards, (*api.ShardStatus).GetUnderReplicated)
}

func TestFullDisksRefuseOnlyNewContent(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{})
	cl := c.Client()
	must(t, errors.Join(writeFile(t, cl, "kept"), writeFile(t, cl, "doomed")))
	for i := range 3 {
		c.Stop(i)
		disks[i].free.Store(fivePercent)
	}
	for i := range 3 {
		c.Restart(i)
	}
	for _, err := range []error{writeFile(t, cl, "new"), uploadGarbage(t, cl)} {
		if !errors.Is(err, workspace.NoSpace) || !strings.Contains(err.Error(), "the disk of node n") {
			t.Fatalf("new content got %v, want a refusal that names a node", err)
		}
	}
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		_, err := tx.ReadFile("kept")
		return errors.Join(err, tx.Remove("doomed"))
	}))
	awaitStatus(t, cl, "status says so", advises("The disk of n2 is full, so its shards refuse"))
	for i := range 3 {
		disks[i].free.Store(plenty)
	}
	eventually(t, "writes come back", func() bool { return writeFile(t, cl, "new") == nil && uploadGarbage(t, cl) == nil })
}

func TestRepeatOfALandedCommitIsNotRefusedForSpace(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	raw := connect(t, c)
	begun, err := raw.Begin(t.Context(), &api.BeginRequest{})
	must(t, err)
	commit := &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Changes: []*api.Change{write("file", "text")}}
	_, err = raw.Commit(t.Context(), commit)
	must(t, err)
	disks[0].free.Store(fivePercent)
	awaitStatus(t, c.Client(), "the disk is full", advises("is full"))
	if again, err := raw.Commit(t.Context(), commit); again.GetOutcome().GetState() != api.Outcome_COMMITTED {
		t.Errorf("the repeat got %v, %v", again, err)
	}
}

// A node that its own store has filled must go on applying deletions, so the leaders have to spare it.
func TestLeadersRefuseContentForAFullFollower(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{})
	cl := c.Client()
	must(t, writeFile(t, cl, "file"))
	for i := range disks { // the tree's leader cannot be all three in turn
		disks[i].storeOnly.Store(true)
		disks[i].free.Store(fivePercent)
		eventually(t, "a write is refused for the sake of "+c.Config(i).Name, func() bool {
			err := writeFile(t, cl, "file")
			return errors.Is(err, workspace.NoSpace) && strings.Contains(err.Error(), "node "+c.Config(i).Name)
		})
		disks[i].free.Store(plenty)
	}
}

func TestOneFullNodeStandsAsideUntilItIsNeededOrHasRoom(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{})
	cl := c.Client()
	disks[0].free.Store(fivePercent)
	awaitStatus(t, cl, "n1 stands aside", advises("n1 is full, so it has stopped replicating"))
	must(t, errors.Join(writeFile(t, cl, "file"), uploadGarbage(t, cl)))
	awaitStatus(t, cl, "the leaders do without n1", func(s *api.StatusResponse) bool {
		return !slices.ContainsFunc(s.Shards, func(s *api.ShardStatus) bool { return !s.UnderReplicated })
	})

	// After a reboot, n2 takes no part until n1 has answered it.
	c.Stop(1)
	c.Config(1).World.Memory = vfs.NewMem()
	c.Restart(1)
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Remove("file") }))

	disks[0].free.Store(plenty)
	awaitStatus(t, cl, "n1 has caught up", whole)
}

func TestBallastCarriesANodeThroughAnExhaustedDisk(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	eventually(t, "there is a ballast", func() bool {
		_, err := os.Stat(filepath.Join(c.Config(0).Dir, "ballast"))
		return err == nil
	})
	disks[0].exhausted.Store(true)
	must(t, writeFile(t, c.Client(), "file"))
	if disks[0].exhausted.Load() {
		t.Error("the ballast was not deleted")
	}
}

func TestDiskQuotaRefusesTheHeavyWriterOnEveryNode(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Secure: true})
	admin := c.Client()
	kept, err := admin.Upload(t.Context(), bytes.NewReader(make([]byte, 100<<10)))
	must(t, err)
	for i := range 3 {
		disks[i].free.Store(200 << 20) // which allows each identity 4.5 MiB
	}
	awaitStatus(t, admin, "the nodes have measured their disks", func(s *api.StatusResponse) bool {
		return !slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.DiskFreeBytes == plenty })
	})
	c.Token, err = c.Authority.Issue(&api.Grant{Identity: "hog", Write: []string{"."}}, time.Now(), time.Hour, 0)
	must(t, err)
	hogs := []*client.Client{c.Client(0), c.Client(1), c.Client(2)}
	for i := 0; err == nil && i < 9; i++ { // a quota for each gateway would allow more
		err = uploadGarbage(t, hogs[i%3])
	}
	if !errors.Is(err, workspace.NoSpace) || !strings.Contains(err.Error(), "hog is over its disk quota") {
		t.Fatalf("the last upload got %v, want a refusal that names the quota", err)
	}
	eventually(t, "its commits are refused too", func() bool { return errors.Is(writeFile(t, hogs[0], "garbage"), workspace.NoSpace) })
	must(t, uploadGarbage(t, admin))
	must(t, admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteContent("file", kept, 0o644) }))
}
