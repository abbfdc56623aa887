package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/backup"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestABackupUnderLoadIsOneSnapshot(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Cuts: []string{"middle", "z"}})
	c := cluster.Client()
	fill(t, c, 10)

	// Amounts move between the first shard and the last, and the backup is held up now and then until one has.
	landed := make(chan struct{})
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 3 {
		writers.Go(func() {
			for ctx.Err() == nil {
				from, to := fmt.Sprint("a/", rand.N(20)), fmt.Sprint("z/", rand.N(20))
				if err := c.Transact(ctx, func(_ context.Context, tx *client.Txn) error { return move(tx, from, to) }); err != nil && ctx.Err() == nil {
					t.Error(err)
					stop()
				}
				select {
				case landed <- struct{}{}:
				default:
				}
			}
		})
	}
	awaitCommit := func() {
		select {
		case <-landed:
		case <-ctx.Done():
		}
	}
	for range 15 {
		awaitCommit()
	}
	dir := t.TempDir()
	var holdAt int64
	sum := take(t, tapped(t, cluster, func(received, _ int64) {
		if received >= holdAt {
			holdAt += 50_000
			awaitCommit()
		}
	}), dir)
	stop()

	want := treeOf(t, c, sum.Snapshot)
	if maps.Equal(want, treeOf(t, c, now(t, c))) {
		t.Fatal("nothing was committed during the backup")
	}
	mustRestore(t, start(t).Client(), dir, "", want)
}

func TestABackupOutlivesItsSnapshots(t *testing.T) {
	t.Parallel()
	cluster, letExpire := nodetest.StartExpiring(t, 3*time.Second, nodetest.Options{Nodes: 1})
	c := cluster.Client()
	size := fill(t, c, 100)
	change(t, c, func(tx *client.Txn) error { return move(tx, "a/gone", "z/0") })

	// Twice, the link stalls some way into a pass, until the snapshot has expired. Meanwhile
	// the tree changes, both where the backup has been and ahead of it.
	var received, stallAt atomic.Int64
	nextPass := writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("expired")) {
			stallAt.Store(received.Load() + size/10)
		}
	})
	stallAt.Store(size / 10)
	stalls := 0
	slow := tapped(t, cluster, func(sofar, _ int64) {
		if received.Store(sofar); stalls == 2 || sofar < stallAt.Load() {
			return
		}
		stalls++
		stallAt.Store(math.MaxInt64)
		old := now(t, c)
		change(t, c, func(tx *client.Txn) error {
			return errors.Join(tx.RemoveAll("a/gone"), move(tx, "a/0", "z/0"), move(tx, fmt.Sprint("a/new", stalls), "z/1"))
		})
		letExpire()
		for tick := time.Tick(50 * time.Millisecond); t.Context().Err() == nil; <-tick {
			if _, err := c.At(t.Context(), old).Stat("z/0"); errors.Is(err, workspace.Expired) {
				return
			}
		}
	})
	dir := t.TempDir()
	sum, err := backup.Take(t.Context(), slow, dir, nextPass)
	must(t, err)
	if sum.Expired < 2 || sum.Fetched > size+100 { // the amounts are a few bytes each
		t.Errorf("%d snapshots expired, and it fetched %d bytes for a tree of %d", sum.Expired, sum.Fetched, size)
	}
	mustRestore(t, start(t).Client(), dir, "", treeOf(t, c, now(t, c))) // nothing has changed since the last stall
}

// In a fleeting cluster, a snapshot has expired by the time it is listed.
type fleeting struct{ api.UnimplementedMewsServer }

func (fleeting) Begin(context.Context, *api.BeginRequest) (*api.BeginResponse, error) {
	return &api.BeginResponse{Txn: workspace.TxnID{1}.String(), Snapshot: 1}, nil
}

func (fleeting) List(context.Context, *api.ListRequest) (*api.ListResponse, error) {
	return nil, api.ToStatus(workspace.Errorf(workspace.Expired, "too late"))
}

func TestABackupThatGetsNoFurtherGivesUp(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer()
	api.RegisterMewsServer(server, fleeting{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := client.Dial([]string{listener.Addr().String()})
	must(t, err)
	defer c.Close()

	dir, passes := t.TempDir(), 0
	_, err = backup.Take(t.Context(), c, dir, writerFunc(func(line []byte) {
		if passes += bytes.Count(line, []byte("expired")); passes > 5 {
			t.Fatal("it goes on trying")
		}
	}))
	if passes != 5 || !errors.Is(err, workspace.Expired) || !strings.Contains(err.Error(), "longer retention") {
		t.Errorf("after %d passes it returned %v", passes, err)
	}
	if names, err := backup.Names(dir); !errors.Is(err, workspace.NotExist) {
		t.Errorf("it left backups %q (%v)", names, err)
	}
}

// Else a timer that backs up a new cluster would have a restore bring back nothing.
func TestADirectoryIsForOneCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	take(t, start(t).Client(), dir)
	if _, err := backup.Take(t.Context(), start(t).Client(), dir, io.Discard); !errors.Is(err, workspace.NotEmpty) {
		t.Errorf("a backup of another cluster returned %v", err)
	}
}

func TestAPackThatWasSetAsideIsNotUsed(t *testing.T) {
	t.Parallel()
	c, dir := start(t).Client(), t.TempDir()
	size := fill(t, c, 1)
	take(t, c, dir)
	pack := filesIn(t, filepath.Join(dir, "packs"))[0]
	must(t, os.Rename(pack, pack+".bad"))
	if again := take(t, c, dir); again.Fetched != size {
		t.Errorf("it fetched %d bytes of %d", again.Fetched, size)
	}
	_, err := backup.Verify(t.Context(), dir, "")
	must(t, err)
}

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) {
	f(p)
	return len(p), nil
}

func TestABackupFetchesOnlyWhatItLacks(t *testing.T) {
	t.Parallel()
	cluster, dir := start(t), t.TempDir()
	c := cluster.Client()
	large := noise(200, 3*workspace.MaxChunkBytes)
	change(t, c, func(tx *client.Txn) error { return tx.WriteFile("large", large, 0o644) })
	first := take(t, c, dir)

	size := fill(t, c, 60)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := backup.Take(ctx, tapped(t, cluster, func(received, _ int64) {
		if received > size*2/3 {
			interrupt()
		}
	}), dir, io.Discard)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("an interrupted backup returned %v", err)
	}
	must(t, os.WriteFile(filepath.Join(dir, "unfinished", "torn"), large[:100], 0o600)) // as a crash would leave
	if newest, err := backup.Verify(t.Context(), dir, ""); err != nil || newest != first.Backup {
		t.Fatalf("after it, the newest backup is %+v (%v)", newest, err)
	}
	if resumed := take(t, c, dir); resumed.Fetched == 0 || resumed.Fetched > size*2/3 {
		t.Errorf("the next fetched %d bytes of %d", resumed.Fetched, size)
	}

	if same := take(t, c, dir); same.Fetched != 0 || same.Written != 0 {
		t.Errorf("with no change: %+v", same)
	}
	large[workspace.MaxChunkBytes+1]++
	change(t, c, func(tx *client.Txn) error {
		return errors.Join(tx.WriteFile("large", large, 0o644), tx.Rename("middle", "moved"))
	})
	last := take(t, c, dir)
	if last.Fetched != workspace.MaxChunkBytes {
		t.Errorf("after a rename, and a change to one chunk, it fetched %d bytes", last.Fetched)
	}
	mustRestore(t, start(t).Client(), dir, "", treeOf(t, c, last.Snapshot))
	mustRestore(t, start(t).Client(), dir, first.Name, treeOf(t, c, first.Snapshot))
}

// The client's calls go to each address in turn, so to it the cluster is replaced just after the backup has begun.
func TestABackupDoesNotGoOnWithAnotherCluster(t *testing.T) {
	t.Parallel()
	first, second := start(t), start(t)
	fill(t, first.Client(), 1)
	dir := t.TempDir()
	sum := take(t, first.Client(), dir)
	for range 20 { // it starts at either
		c, err := client.Dial(append(first.Addrs(), second.Addrs()...))
		must(t, err)
		defer c.Close()
		if _, err := backup.Take(t.Context(), c, dir, io.Discard); err == nil || !strings.Contains(err.Error(), "cluster "+sum.Cluster) {
			t.Errorf("the backup said %v", err)
		}
	}
	mustRestore(t, start(t).Client(), dir, "", treeOf(t, first.Client(), sum.Snapshot))
}
