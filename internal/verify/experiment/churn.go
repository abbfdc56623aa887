package main

import (
	"bytes"
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// The churn keeps the live data the same size. Its content is random, so that
// compression cannot hide garbage.
const (
	smallFiles, smallBytes = 20_000, 4 << 10
	largeFiles, largeBytes = 40, 3 << 20
	queued                 = 1000 // names in the one directory where all are made and removed

	churnsPerSecond             = 20
	rewrites, turnover          = 10, 10 // in each of those commits
	largePerSecond              = 0.5
	liveBytes                   = (smallFiles+queued)*smallBytes + largeFiles*largeBytes
	writtenPerSecond            = churnsPerSecond*(rewrites+turnover)*smallBytes + largePerSecond*largeBytes
	replicas, sampleEvery, idle = 3, 5 * time.Second, 3 // idle is in retention periods
)

func smallFile(i int) string  { return treeFile(i % smallFiles) }
func largeFile(i int) string  { return fmt.Sprintf("large/%02d", i%largeFiles) }
func queuedFile(i int) string { return fmt.Sprintf("queue/%08x", uint32(i)*2654435761) }

type churner struct {
	*client.Client
	commits, others, lists, lateReads stopwatch
	opened                            atomic.Int64
}

// churn rewrites, makes and removes files steadily, then removes them all and
// leaves the cluster idle. It prints a table for bench/churn.gnuplot.
func churn(ctx context.Context) error {
	ms := uint64(retention.Milliseconds())
	return withCluster(ctx, cmp.Or(*nodes, 3), &api.Settings{RetentionMs: ms, OutcomeRetentionMs: ms}, func(c *client.Client) error {
		ch := &churner{Client: c}
		if err := cmp.Or(ch.fill(ctx, smallFile, smallFiles, smallBytes), ch.fill(ctx, queuedFile, queued, smallBytes), ch.fill(ctx, largeFile, largeFiles, largeBytes)); err != nil {
			return err
		}
		var sampler sync.WaitGroup
		var failed error
		sampling, stop := context.WithCancel(ctx)
		sampler.Go(func() { failed = ch.sample(sampling) })
		ch.work(ctx)
		log.Print("removing everything")
		err := c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
			return errors.Join(tx.RemoveAll("src"), tx.RemoveAll("large"), tx.RemoveAll("queue"))
		})
		workload.Sleep(ctx, idle**retention)
		stop()
		sampler.Wait()
		return errors.Join(err, failed)
	})
}

func writeRandom(tx *client.Txn, name string, size int) error {
	data := make([]byte, size)
	cryptorand.Read(data)
	return tx.WriteFile(name, data, 0o644)
}

func (c *churner) fill(ctx context.Context, name func(int) string, files, size int) (err error) {
	for first, batch := 0, max(2<<20/size, 1); first < files && err == nil; first += batch {
		err = c.Transact(ctx, func(_ context.Context, tx *client.Txn) (err error) {
			for i := first; i < min(first+batch, files); i++ {
				err = cmp.Or(err, writeRandom(tx, name(i), size))
			}
			return err
		})
	}
	return err
}

func (c *churner) work(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(*periods)**retention)
	defer cancel()
	var streams sync.WaitGroup
	defer streams.Wait()
	start := func(perSecond float64, call func(context.Context, int)) {
		streams.Go(func() { steadily(ctx, perSecond, call) })
	}
	start(churnsPerSecond, c.change)
	start(largePerSecond, func(ctx context.Context, i int) {
		commit(ctx, c.Client, &c.others, func(tx *client.Txn) error { return writeRandom(tx, largeFile(i), largeBytes) })
	})
	start(4, c.list)
	start(1, c.readLate)
	start(readerRate(), c.holdOpen)
}

func (c *churner) change(ctx context.Context, i int) {
	commit(ctx, c.Client, &c.commits, func(tx *client.Txn) (err error) {
		for f := range rewrites {
			err = cmp.Or(err, writeRandom(tx, smallFile(i*rewrites+f), smallBytes))
		}
		for f := i * turnover; f < (i+1)*turnover; f++ {
			err = cmp.Or(err, tx.RemoveAll(queuedFile(f)), writeRandom(tx, queuedFile(f+queued), smallBytes))
		}
		return err
	})
}

func (c *churner) list(ctx context.Context, _ int) {
	tx, err := c.Begin(ctx)
	start := time.Now()
	if err == nil {
		_, err = tx.ReadDir("queue")
	}
	c.lists.note(start, err)
}

// readerRate would keep 4,000 open, if each lasted half the retention time. It is
// the same however many are open, so that two runs differ in nothing else.
func readerRate() float64 { return 4000 / (*retention / 2).Seconds() }

// holdOpen reads a file at each end of its transaction.
func (c *churner) holdOpen(ctx context.Context, _ int) {
	start := time.Now()
	tx, err := c.Begin(ctx)
	if err == nil {
		c.opened.Add(1)
		defer c.opened.Add(-1)
		_, err = tx.ReadFile(smallFile(rand.Int()))
	}
	if err == nil && workload.Sleep(ctx, time.Duration(float64(*open)/readerRate()*1e9)) {
		_, err = tx.ReadFile(smallFile(rand.Int()))
	}
	c.others.note(start, err)
}

// readLate first reads a file when its snapshot is all but as old as the
// retention, and compares it with what a twin read at once.
func (c *churner) readLate(ctx context.Context, i int) {
	start := time.Now()
	// Both of these are about to be replaced.
	names := []string{largeFile(int(float64(i)*largePerSecond) + 2), smallFile((i + 2) * churnsPerSecond * rewrites)}
	name := names[min(i%4, 1)]
	tx, err := c.Begin(ctx)
	var early, late []byte
	err = cmp.Or(err, c.Transact(ctx, func(_ context.Context, twin *client.Txn) (err error) {
		early, err = twin.ReadFile(name)
		return err
	}))
	if err == nil && workload.Sleep(ctx, time.Until(start.Add(*retention*99/100))) {
		if late, err = tx.ReadFile(name); err == nil && !bytes.Equal(early, late) {
			err = errors.New(name + " has changed within a snapshot")
		}
	}
	c.lateReads.note(start, err)
}

func (c *churner) sample(ctx context.Context) (failed error) {
	const mib = 1 << 20
	bound := replicas * (2*liveBytes + writtenPerSecond*retention.Seconds())
	fmt.Println("seconds open disk held bound memory commit50 commit99 list50 late failed shards")
	for start := time.Now(); workload.Sleep(ctx, sampleEvery); {
		status, err := c.Status(context.WithoutCancel(ctx))
		if err != nil {
			return err
		}
		var disk, held, memory uint64
		for _, n := range status.Nodes {
			disk, held, memory = disk+n.DiskBytes, held+n.Bytes, max(memory, n.MemoryBytes)
		}
		commits, others, lists, late := c.commits.take(), c.others.take(), c.lists.take(), c.lateReads.take()
		failed = cmp.Or(failed, commits.first, others.first, lists.first, late.first)
		fmt.Printf("%.0f %d %d %d %.0f %d %.2f %.2f %.2f %d %d %d\n", time.Since(start).Seconds(), c.opened.Load(),
			disk/mib, held/mib, bound/mib, memory/mib, commits.ms(0.5), commits.ms(0.99), lists.ms(0.5),
			len(late.took), commits.failed+others.failed+lists.failed+late.failed, len(status.Shards))
	}
	return failed
}
