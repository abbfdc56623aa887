package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

const (
	smallTree, perDir, fileBytes = 100_000, 25, 1 << 10
	readsPerSecond               = 4000
	commitsPerSecond, perCommit  = 50, 20
	phase                        = 20 * time.Second
)

func treeFile(i int) string {
	return fmt.Sprintf("src/p%04d/d%02d/f%02d.go", i/perDir/40, i/perDir%40, i%perDir)
}

// scale measures one cluster with a small tree, and again once it has grown large.
func scale(ctx context.Context) error {
	return withCluster(ctx, cmp.Or(*nodes, 60), nil, func(c *client.Client) error {
		t := &tree{Client: c}
		for _, size := range []int{smallTree, *files} {
			if err := t.grow(ctx, size); err != nil {
				return err
			}
			if err := t.costs(ctx); err != nil {
				return err
			}
		}
		return t.hugeDirectories(ctx)
	})
}

type tree struct {
	*client.Client
	files int
}

// grow loads files, and waits for the shards to stop splitting and moving.
func (t *tree) grow(ctx context.Context, files int) error {
	const calm, patience = 10 * time.Second, 150 * time.Second
	start := time.Now()
	if err := load(ctx, t.Client, treeFile, t.files, files, fileBytes); err != nil {
		return err
	}
	t.files = files
	loaded, shards, layout := time.Now(), 0, ""
	for changed := loaded; time.Since(changed) < calm && time.Since(loaded) < patience && workload.Sleep(ctx, time.Second); {
		status, err := t.Status(ctx)
		if err != nil {
			return err
		}
		var now []any
		for _, s := range status.Shards {
			now = append(now, s.Leader, s.Replicas)
		}
		if shards = len(status.Shards); fmt.Sprint(now) != layout {
			layout, changed = fmt.Sprint(now), time.Now()
		}
	}
	log.Printf("%d files: loaded in %.0fs, waited %.0fs, %d shards", files, loaded.Sub(start).Seconds(), time.Since(loaded).Seconds(), shards)
	return ctx.Err()
}

// A usage is the share of a core that nodes used.
type usage struct {
	steward, all float64
	others       []float64 // sorted
}

// during gives work one phase to run in.
func (t *tree) during(ctx context.Context, work func(context.Context)) (u usage, _ error) {
	before, err := t.Status(ctx)
	start := time.Now()
	soon, cancel := context.WithTimeout(ctx, phase)
	defer cancel()
	work(soon)
	after, errAfter := t.Status(ctx)
	if err := cmp.Or(err, errAfter); err != nil {
		return u, err
	}
	system := slices.IndexFunc(after.Shards, func(s *api.ShardStatus) bool { return s.Start == "system" })
	for i, n := range after.Nodes {
		if !n.Up || !before.Nodes[i].Up {
			return u, fmt.Errorf("node %s did not answer", n.Name)
		}
		used := (n.CpuSeconds - before.Nodes[i].CpuSeconds) / time.Since(start).Seconds()
		if u.all += used; n.Name == after.Shards[system].Leader {
			u.steward = used
		} else {
			u.others = append(u.others, used)
		}
	}
	slices.Sort(u.others)
	return u, nil
}

func (t *tree) costs(ctx context.Context) error {
	idle, err := t.during(ctx, func(ctx context.Context) { <-ctx.Done() })
	if err != nil {
		return err
	}
	log.Printf("idle, %% of a core: median %.1f, most %.1f, steward %.1f", 100*idle.others[len(idle.others)/2], 100*slices.Max(idle.others), 100*idle.steward)
	for _, kind := range []struct {
		name string
		work func(context.Context, *stopwatch)
	}{{"read", t.read}, {"commit", t.commit}} {
		var watch stopwatch
		busy, err := t.during(ctx, func(ctx context.Context) { kind.work(ctx, &watch) })
		if err != nil {
			return err
		}
		calls := watch.take()
		each := 1000 * phase.Seconds() / float64(len(calls.took))
		log.Printf("%s: CPU %.3f ms (%.3f above idle); %v", kind.name, busy.all*each, (busy.all-idle.all)*each, calls)
	}
	return nil
}

// read picks evenly from the whole tree, which is the worst case for caches.
func (t *tree) read(ctx context.Context, watch *stopwatch) {
	const perTxn = 20
	steadily(ctx, readsPerSecond/perTxn, func(ctx context.Context, _ int) {
		tx, err := t.Begin(ctx)
		if err != nil {
			watch.note(time.Now(), err)
			return
		}
		for range perTxn {
			start, name := time.Now(), treeFile(rand.IntN(t.files))
			data, err := tx.ReadFile(name)
			if err == nil && (len(data) != fileBytes || !bytes.Contains(data, []byte(name))) {
				err = errors.New("wrong content in " + name)
			}
			watch.note(start, err)
		}
	})
}

// commit rewrites most of a directory. It strides over the tree, so that no two conflict.
func (t *tree) commit(ctx context.Context, watch *stopwatch) {
	const stride = 7919
	steadily(ctx, commitsPerSecond, func(ctx context.Context, i int) {
		commit(ctx, t.Client, watch, func(tx *client.Txn) (err error) {
			for f := range perCommit {
				name := treeFile(i*stride%(t.files/perDir)*perDir + f)
				err = cmp.Or(err, tx.WriteFile(name, text(tx.ID().String(), name, fileBytes).Bytes(), 0o644))
			}
			return err
		})
	})
}

func (t *tree) hugeDirectories(ctx context.Context) error {
	const moved, listed = 50_000, 100_000
	for dir, n := range map[string]int{"from": moved, "wide": listed} {
		if err := load(ctx, t.Client, func(i int) string { return fmt.Sprintf("%s/f%06d", dir, i) }, 0, n, fileBytes); err != nil {
			return err
		}
	}
	holds := func(dir string, want int) func(context.Context, *client.Txn) error {
		return func(_ context.Context, tx *client.Txn) error {
			names, err := tx.ReadDir(dir)
			if err == nil && len(names) != want {
				err = fmt.Errorf("%s has %d names, not %d", dir, len(names), want)
			}
			return err
		}
	}
	rename := func(_ context.Context, tx *client.Txn) error { return tx.Rename("from", "to") }
	return errors.Join(
		t.amidReaders(ctx, "rename 50,000", rename),
		t.amidReaders(ctx, "list those", holds("to", moved)),
		t.amidReaders(ctx, "list 100,000", holds("wide", listed)),
	)
}

func (t *tree) amidReaders(ctx context.Context, name string, fn func(context.Context, *client.Txn) error) error {
	var watch stopwatch
	var readers sync.WaitGroup
	reading, stop := context.WithCancel(ctx)
	readers.Go(func() { t.read(reading, &watch) })
	workload.Sleep(ctx, time.Second)
	watch.take()
	start := time.Now()
	err := t.Transact(ctx, fn)
	took := time.Since(start)
	stop()
	readers.Wait()
	log.Printf("%s: %.2fs; others' reads: %v", name, took.Seconds(), watch.take())
	return err
}
