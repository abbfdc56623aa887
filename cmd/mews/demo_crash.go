package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
)

const (
	crashWriters = 16
	crashCommits = 400 // half before the kill, and half after
)

// crashShards each get one file of every commit.
var crashShards = []string{"ledger/credit", "ledger/debit"}

func (d *demo) crash(ctx context.Context) error {
	d.act("Kill a node under load")
	if err := d.client.Cut(ctx, crashShards...); err != nil {
		return err
	}
	victim, err := d.busiestNode(ctx)
	if err != nil {
		return err
	}
	node := d.cluster.Nodes()[victim]
	open, err := d.client.Begin(ctx)
	if err != nil {
		return err
	}
	if err := writeLedger(open, 0); err != nil {
		return err
	}

	d.say("%d writers commit as fast as they can, each commit across two shards.", crashWriters)
	pause, err := d.writeThrough(ctx, func() error {
		d.say("%s  %s", red("kill -9 ", node.PID), faint(fmt.Sprintf("(%s, which leads the most shards, after %d commits)", node.Name, crashCommits/2)))
		return d.cluster.Kill(victim)
	})
	if err != nil {
		return err
	}
	d.shown("the other two carried on: all %s landed, and the slowest took %.1fs", count(crashCommits, "commit"), pause.Seconds())
	if _, err := open.Commit("Begun before the crash"); err != nil {
		return err
	}
	if err := auditLedger(ctx, d.client); err != nil {
		return err
	}
	d.shown("a transaction that was open all the while landed too")

	if err := errors.Join(d.cluster.Restart(victim), d.cluster.AwaitHealthy(ctx, victim)); err != nil {
		return err
	}
	alone, err := client.Dial([]string{node.Addr})
	if err != nil {
		return err
	}
	defer alone.Close()
	if err := auditLedger(ctx, alone); err != nil {
		return err
	}
	d.shown("%s is back, and all %s read back whole through it. %s", node.Name, count(crashCommits+1, "commit"), bold("Nothing was lost."))
	return nil
}

// busiestNode is the index of the node whose death forces the most elections.
func (d *demo) busiestNode(ctx context.Context) (int, error) {
	status, err := d.client.Status(ctx)
	if err != nil {
		return 0, err
	}
	leads := map[string]uint32{}
	for _, n := range status.Nodes {
		leads[n.Name] = n.Leaders
	}
	nodes, busiest := d.cluster.Nodes(), 0
	for i, n := range nodes {
		if leads[n.Name] > leads[nodes[busiest].Name] {
			busiest = i
		}
	}
	return busiest, nil
}

// writeThrough lands commits 1 to crashCommits, calls fault while some are in
// flight, and returns how long the slowest took.
func (d *demo) writeThrough(ctx context.Context, fault func() error) (time.Duration, error) {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(crashWriters)
	took := make([]time.Duration, crashCommits+1)
	for n := 1; n <= crashCommits && ctx.Err() == nil; n++ {
		writers.Go(func() error {
			start := time.Now()
			defer func() { took[n] = time.Since(start) }()
			return d.client.Transact(ctx, func(_ context.Context, tx *client.Txn) error { return writeLedger(tx, n) })
		})
		if n == crashCommits/2 {
			if err := fault(); err != nil {
				return 0, errors.Join(err, writers.Wait())
			}
		}
	}
	err := writers.Wait()
	return slices.Max(took), err
}

// ledgerFiles are the files of commit n. Each holds its own path.
func ledgerFiles(n int) (paths []string) {
	for _, dir := range crashShards {
		paths = append(paths, fmt.Sprintf("%s/%d", dir, n))
	}
	return paths
}

func writeLedger(tx *client.Txn, n int) error {
	for _, path := range ledgerFiles(n) {
		if err := tx.WriteFile(path, []byte(path), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// auditLedger demands every file of every commit.
func auditLedger(ctx context.Context, c *client.Client) error {
	tx, err := c.Begin(ctx)
	if err != nil {
		return err
	}
	found := map[string]string{}
	err = tx.Scan("ledger", true, func(path string, _ *api.Entry, content *api.Content) error {
		found[path] = string(content.GetData())
		return nil
	})
	if err != nil {
		return err
	}
	for n := range crashCommits + 1 {
		for _, path := range ledgerFiles(n) {
			if found[path] != path {
				return fmt.Errorf("an acknowledged commit was lost: %s holds %q", path, found[path])
			}
		}
	}
	return nil
}
