package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func startForgetful(t *testing.T, outcomes time.Duration) (*nodetest.Cluster, *client.Client) {
	t.Helper()
	cluster := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RetentionMs: 2000, OutcomeRetentionMs: uint64(outcomes.Milliseconds())}})
	return cluster, dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute))
}

func large() []byte {
	data := make([]byte, workspace.MaxChunkBytes+workspace.MaxInlineBytes+1)
	rand.Read(data)
	return data
}

func landLarge(t *testing.T, c *client.Client, name string, data []byte) {
	t.Helper()
	tx := begin(t, c)
	check(t, tx.WriteFile(name, data, 0o644))
	commit(t, tx)
}

// outlast returns once the cluster has let go of the present, and of a chunk that is uploaded now. That takes nearly three retention times.
func outlast(t *testing.T, c *client.Client) {
	t.Helper()
	now := begin(t, c)
	content, err := c.Upload(t.Context(), bytes.NewReader(large()))
	check(t, err)
	for ; ; time.Sleep(50 * time.Millisecond) {
		if _, err := now.Stat("any"); errors.Is(err, workspace.Expired) && errors.Is(c.Download(t.Context(), content, new(bytes.Buffer)), workspace.MissingChunk) {
			return
		}
	}
}

func retry(t *testing.T, tx *client.Txn, paths string) *client.Txn {
	t.Helper()
	next, conflicts, err := tx.Retry()
	if check(t, err); conflictPaths(conflicts) != paths {
		t.Fatalf("want conflicts at %q, and got:%s", paths, listed(conflicts))
	}
	return next
}

// Each case sets something up, and finishes once the cluster has let go of the time at which it did.
func TestTasksThatOutlastTheirSnapshots(t *testing.T) {
	t.Parallel()
	const name = "d"
	data := large()
	cases := map[string]func(t *testing.T, c *client.Client, dir string) func(){
		"an idle follower lands, with its uploads": func(t *testing.T, c *client.Client, _ string) func() {
			tx, err := c.Begin(t.Context(), client.Follow())
			check(t, err)
			take(tx, "read "+name+"/x", "ls "+name, "grep 1 "+name, "swap "+name+"/y 1 2")
			check(t, tx.WriteFile(name+"/staged", large(), 0o644))
			w, err := tx.Create(name + "/streamed")
			check(t, err)
			_, err = w.Write(large())
			check(t, err)
			return func() { check(t, w.Close()); commit(t, tx) }
		},
		"a follower does not advance past a conflict": func(t *testing.T, c *client.Client, _ string) func() {
			tx, err := c.Begin(t.Context(), client.Follow())
			check(t, err)
			take(tx, "read "+name+"/x", "put "+name+"/y 3")
			others(t, c, "put "+name+"/x 2")
			return func() { _, err := tx.Commit(""); wantError(t, err, workspace.Expired) }
		},
		"open conflicts do not hold it back, and stay open": func(t *testing.T, c *client.Client, _ string) func() {
			tx, err := c.Begin(t.Context(), client.Follow())
			check(t, err)
			take(tx, "read "+name+"/x", "put "+name+"/y 3")
			others(t, c, "put "+name+"/x 2", "put "+name+"/y 2")
			tx = retry(t, tx, name+"/x "+name+"/y")
			return func() {
				wantAbort(t, tx, name+"/x "+name+"/y")
				tx = retry(t, tx, name+"/x "+name+"/y")
				take(tx, "given diff "+name+"/x", "given diff "+name+"/y", "put "+name+"/y 4")
				commit(t, tx)
			}
		},
		"it does not advance past a change to what is set aside": func(t *testing.T, c *client.Client, dir string) func() {
			tx := beginKept(t, c, dir, client.Follow())
			take(tx, "put "+name+"/y 3")
			others(t, c, "put "+name+"/y 2")
			tx = retry(t, tx, name+"/y")
			others(t, c, "put "+name+"/y 4")
			return func() {
				take(tx, "given diff "+name+"/y", "put "+name+"/y 5") // but that diff was of the first change
				if _, err := tx.Commit(""); err == nil {
					t.Fatal("it has overwritten a change that nobody was shown")
				}
				check(t, tx.Discard())
			}
		},
		"a paused follower carries on, with its uploads": func(t *testing.T, c *client.Client, dir string) func() {
			tx := beginKept(t, c, dir, client.Follow())
			take(tx, "read "+name+"/x", "ls "+name)
			check(t, errors.Join(tx.WriteFile(name+"/large", data, 0o644), tx.Close()))
			return func() {
				tx, err := c.Resume(t.Context(), dir, tx.ID())
				check(t, err)
				commit(t, tx)
				wantFile(t, begin(t, c), name+"/large", string(data))
			}
		},
		"however much it has uploaded before": func(t *testing.T, c *client.Client, dir string) func() {
			tx, data := beginKept(t, c, dir, client.Follow()), large()
			draft := large()[:workspace.MaxChunkBytes]
			for range 1<<28/len(draft) + 1 {
				check(t, tx.WriteFile(name+"/large", draft, 0o644))
			}
			check(t, errors.Join(tx.WriteFile(name+"/large", data, 0o644), tx.Close()))
			return func() {
				tx, err := c.Resume(t.Context(), dir, tx.ID())
				check(t, err)
				commit(t, tx)
				wantFile(t, begin(t, c), name+"/large", string(data))
			}
		},
		"a commit restores an upload that no renewal has kept": func(t *testing.T, c *client.Client, dir string) func() {
			tx := beginKept(t, c, dir, client.Follow())
			content, err := tx.Upload(bytes.NewReader(large()))
			check(t, err)
			return func() { check(t, tx.WriteContent(name+"/large", content, 0o644)); commit(t, tx) }
		},
		"a revert lands, although the cluster has let go of what it brings back": func(t *testing.T, c *client.Client, dir string) func() {
			data := large()
			landLarge(t, c, name+"/large", data)
			tx := begin(t, c)
			check(t, tx.Remove(name+"/large"))
			commit(t, tx)
			removal, err := c.Show(t.Context(), tx.ID())
			check(t, err)
			tx = beginKept(t, c, dir)
			_, err = tx.Revert(removal)
			check(t, err)
			return func() {
				awaitCollection(t, c, tx.Changes()[0].Content)
				commit(t, retry(t, tx, ""))
				wantFile(t, begin(t, c), name+"/large", string(data))
			}
		},
		"what was appended to a large file outlasts that file": func(t *testing.T, c *client.Client, dir string) func() {
			old := map[string][]byte{name + "/first": large(), name + "/last": large()}
			for name, data := range old {
				landLarge(t, c, name, data)
			}
			tx := beginKept(t, c, dir)
			take(tx, "mv "+name+"/first "+name+"/first.moved", "append "+name+"/first.moved mine")
			take(tx, "append "+name+"/last mine", "mv "+name+"/last "+name+"/last.moved")
			others(t, c, "put "+name+"/first 2", "put "+name+"/last 2")
			return func() {
				for _, change := range tx.Changes() {
					if change.Op == client.Put {
						awaitCollection(t, c, change.Content)
					}
				}
				for name, data := range old {
					wantFile(t, tx, name+".moved", string(data)+"mine")
				}
				check(t, tx.Discard())
			}
		},
		"an upload that the cluster has let go of can still be read": func(t *testing.T, c *client.Client, dir string) func() {
			tx, data := beginKept(t, c, dir), large()
			check(t, tx.WriteFile(name+"/large", data, 0o644))
			return func() {
				awaitCollection(t, c, tx.Changes()[0].Content)
				wantFile(t, tx, name+"/large", string(data))
				check(t, tx.Discard())
			}
		},
		"expired work is retried": func(t *testing.T, c *client.Client, dir string) func() {
			tx := beginKept(t, c, dir)
			take(tx, "read "+name+"/x", "ls "+name, "put "+name+"/y 3")
			others(t, c, "put "+name+"/new 2")
			return func() {
				_, err := tx.Commit("")
				wantError(t, err, workspace.Expired)
				tx = retry(t, tx, name)
				wantAbort(t, tx, name) // although nothing has happened to the directory's own entry
				tx = retry(t, tx, name)
				take(tx, "given listing "+name)
				commit(t, tx)
			}
		},
		"expired work that has landed is not retried": func(t *testing.T, c *client.Client, dir string) func() {
			tx := beginKept(t, c, dir)
			take(tx, "append "+name+"/x 2")
			journal := dir + "/" + tx.ID().String() + ".txn"
			check(t, os.Link(journal, journal+".saved"))
			commit(t, tx)
			dropLastEdit(t, journal+".saved") // as if the process had died before it heard
			check(t, os.Rename(journal+".saved", journal))
			return func() {
				tx, err := c.Resume(t.Context(), dir, tx.ID())
				check(t, err)
				_, _, err = tx.Retry()
				wantError(t, err, workspace.Invalid, "has committed")
				check(t, tx.Discard())
			}
		},
	}
	for what, setUp := range cases {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			nodetest.OnVirtualTime(t, func(t *testing.T) {
				_, c := startForgetful(t, time.Hour)
				dir := t.TempDir()
				others(t, c, "put "+name+"/x 1", "put "+name+"/y 1")
				finish := setUp(t, c, dir)
				time.Sleep(time.Second) // a Writer uploads in the background, and that must be older than what outlast watches
				outlast(t, c)
				finish()
				if left, _ := os.ReadDir(dir); len(left) > 0 {
					t.Errorf("left behind: %v", left)
				}
			})
		})
	}
}

func awaitCollection(t *testing.T, c *client.Client, content *api.Content) {
	for !errors.Is(c.Download(t.Context(), content, io.Discard), workspace.MissingChunk) {
		time.Sleep(50 * time.Millisecond)
	}
}

// pausing is a stream that has nothing more until a function returns.
type pausing func()

func (p pausing) Read([]byte) (int, error) { p(); return 0, io.EOF }

func TestAnUploadMayOutlastTheRetentionTime(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RetentionMs: 4000}})
		c, fresh, data := cluster.Client(), cluster.Client(), large()
		content, err := fresh.Upload(t.Context(), io.MultiReader(bytes.NewReader(data), pausing(func() { outlast(t, c); outlast(t, c) })))
		check(t, err)
		check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteContent("f", content, 0o644) }))
		wantFile(t, begin(t, c), "f", string(data))
	})
}

func dropLastEdit(t *testing.T, journal string) {
	t.Helper()
	info, err := os.Stat(journal)
	check(t, err)
	check(t, os.Truncate(journal, info.Size()-sealBytes-1))
}

// It has a quiet node to itself, because a commit that has once gone unanswered may no longer renew its snapshot.
func TestACommitWaitsForAReservationPastTheRetentionTimeAndSaysForWhom(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 2000}, Configure: func(_ int, c *node.Config) {
			c.World.Disk, c.World.HubPatience = vfs.NewMem(), time.Minute
		}})
		c, told := dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute)), make(chan error, 1)
		land(t, c, "x", "1")
		holder, err := dial(t, cluster.Addrs(), client.WithAuthor("Ann")).Begin(t.Context(), client.Follow(), client.Reserving(1))
		check(t, err)
		holder.Doomed()
		take(holder, "stat x")
		if !holdsAlone(t, c, holder) {
			t.Fatal("it has reserved nothing")
		}
		waiter, err := dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute), client.WithWaiting(func(err error) {
			select {
			case told <- err:
			default:
			}
		})).Begin(t.Context(), client.Follow())
		check(t, err)
		take(waiter, "put x 2")
		landed := make(chan error)
		go func() { _, err := waiter.Commit(""); landed <- err }()
		wantError(t, <-told, workspace.Reserved, holder.ID().String(), "Ann")
		outlast(t, c)
		wantFile(t, begin(t, c), "x", "1")
		check(t, errors.Join(holder.Discard(), <-landed))
	})
}

func TestAnIDThatIsTooOldIsRetried(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		_, c := startForgetful(t, 2*time.Second)
		tx, err := c.Begin(t.Context(), client.Follow())
		check(t, err)
		take(tx, "put x 1")
		for ; !errors.Is(err, workspace.Forgotten); time.Sleep(50 * time.Millisecond) {
			_, _, err = c.PeekOutcome(t.Context(), tx.ID())
		}
		_, err = tx.Commit("")
		wantError(t, err, workspace.Expired, "retry")
		commit(t, retry(t, tx, ""))
	})
}

// An agent that is at work advances by itself, so that no renewal is ever due.
func TestABusyFollowerNotesWhatARetryFoundChanged(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "a/x=1")
	tx := beginKept(t, c, t.TempDir(), client.Follow())
	take(tx, "ls a")
	others(t, c, "put a/y 1")
	tx = retry(t, tx, "a/y")
	take(tx, "given listing a")
	tx.Glance()
	_, conflicts, err := tx.RetryByComparing()
	if check(t, err); len(conflicts) > 0 {
		t.Fatalf("nothing has changed, and yet:%s", listed(conflicts))
	}
}

func TestADroppedFollowerIsFreed(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	type key struct{}
	held := new([64]byte)
	freed := weak.Make(held)
	_, err := c.Begin(context.WithValue(t.Context(), key{}, held), client.Follow())
	check(t, err)
	for range 1000 { // the connection may hold the context for a moment
		if runtime.GC(); freed.Value() == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal("its timer keeps it alive")
}

// TestLongTasksUnderFaults has followers add to counters, with pauses in which they renew or expire, while nodes restart. No increment may be lost.
func TestLongTasksUnderFaults(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		const agents, counters = 12, 4
		cluster, c := startForgetful(t, time.Hour)
		plant(t, c, "0=0", "1=0", "2=0", "3=0")
		dir := t.TempDir()
		rounds := []chan struct{}{make(chan struct{}), make(chan struct{})}
		var wg sync.WaitGroup
		for i := range agents {
			wg.Go(func() {
				for _, over := range rounds {
					if err := increment(t.Context(), c, dir, strconv.Itoa(i%counters), i%3 == 0, over); err != nil {
						t.Errorf("agent %d: %v", i, err)
						return
					}
				}
			})
		}
		for i, over := range rounds {
			cluster.Restart(i)
			outlast(t, c)
			close(over)
			cluster.Restart(2)
		}
		wg.Wait()
		for i := range counters {
			wantFile(t, begin(t, c), strconv.Itoa(i), strconv.Itoa(len(rounds)*agents/counters))
		}
	})
}

func increment(ctx context.Context, c *client.Client, dir, name string, paused bool, over <-chan struct{}) error {
	tx, err := c.BeginIn(ctx, dir, client.Follow(), client.Reserving(0))
	if err == nil {
		err = bump(tx, name)
	}
	if err == nil && paused {
		err = tx.Close()
	}
	if <-over; err == nil && paused {
		tx, err = c.Resume(ctx, dir, tx.ID())
	}
	for err == nil {
		if _, err = tx.Commit(""); !errors.Is(err, workspace.Conflicted) && !errors.Is(err, workspace.Expired) && !errors.Is(err, workspace.Fenced) {
			break
		}
		var conflicts []workspace.Conflict
		if tx, conflicts, err = tx.Retry(); len(conflicts) > 0 {
			err = bump(tx, name)
		}
	}
	return err
}

func bump(tx *client.Txn, name string) error {
	old, err := tx.ReadFile(name)
	n, _ := strconv.Atoi(string(old))
	if err == nil {
		err = tx.Given(client.View{Kind: client.Content, Path: workspace.Path(name)})
	}
	if err == nil {
		err = tx.WriteFile(name, []byte(strconv.Itoa(n+1)), 0o644)
	}
	return err
}
