package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// The target fleet: 4,000 transactions are open, and each second they read 20,000 files and commit 100 times.
const (
	tasksPerSecond, taskSeconds = 100, 40
	slots                       = tasksPerSecond * taskSeconds
	firstReads, taskWrites      = 160, 10 // after its first reads, a task reads one file a second
	libraryFiles                = 100_000

	// One commit in every few changes a file that was read by a task with some seconds left to run.
	// A notice that has not come by then is lost.
	spoilEvery, victimSeconds = 4, 5
	victimLag                 = victimSeconds*tasksPerSecond + 1
)

// The ways in which a task can learn that it is doomed.
const (
	never  = "off"
	listen = "listen"
	poll   = "poll" // Check once a second
)

func libraryFile(i int) string { return "notice/" + treeFile(i%libraryFiles) }

// A task writes other files than the one before it in its slot, which is still committing when it begins.
func ownFile(task, n int) string { return fmt.Sprintf("notice/own/%04d/%d", task%(2*slots), n) }
func sharedFile(task int) string { return fmt.Sprintf("notice/shared/%04d", task%(2*slots)) }

// A noticer keeps the load the same, whatever the mode: a doomed task reads on to its end, and its work lands anyway.
type noticer struct {
	clients                 []*client.Client
	mode                    atomic.Value
	spoiled                 sync.Map // when each victim's conflict was acknowledged
	open, lost              atomic.Int64
	reads, commits, notices stopwatch
}

// notice measures each of the modes in turn, under one unbroken load.
func notice(ctx context.Context) error {
	run := func(addrs []string) error {
		return withClient(addrs, func(c *client.Client) error { return noticeAt(ctx, c, addrs) })
	}
	return withNodes(ctx, cmp.Or(*nodes, 6), nil, run)
}

func noticeAt(ctx context.Context, c *client.Client, addrs []string) error {
	n := &noticer{clients: []*client.Client{c}}
	for i := range *clients {
		own, err := client.Dial(addrs[i%len(addrs):][:1])
		if err != nil {
			return err
		}
		defer own.Close()
		n.clients = append(n.clients[:i], own)
	}
	if _, err := c.Peek(ctx, libraryFile(libraryFiles-1)); err != nil {
		if err := load(ctx, c, libraryFile, 0, libraryFiles, smallBytes); err != nil {
			return err
		}
	}
	return n.compare(ctx, c)
}

func (n *noticer) compare(ctx context.Context, c *client.Client) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	n.mode.Store(never)
	tasks.Go(func() { steadily(ctx, tasksPerSecond, func(_ context.Context, i int) { n.task(ctx, i) }) })

	for i, mode := range strings.Split(*modes, ",") {
		if mode != never && mode != listen && mode != poll {
			return fmt.Errorf("a mode is %s, %s or %s, not %q", never, listen, poll, mode)
		}
		settle := (victimSeconds + 2) * time.Second
		if was := n.mode.Swap(mode); i == 0 || was == listen && mode != listen { // a task that listens does so to its end
			settle = (taskSeconds + 1) * time.Second
		}
		workload.Sleep(ctx, settle)
		if err := n.measure(ctx, c, mode); err != nil {
			return err
		}
	}
	return nil
}

func (n *noticer) measure(ctx context.Context, c *client.Client, mode string) error {
	before, err := serverCPU(ctx, c)
	start, _, _, _ := time.Now(), n.reads.take(), n.commits.take(), n.notices.take()
	n.lost.Store(0)
	workload.Sleep(ctx, *window)
	after, lateErr := serverCPU(ctx, c)
	log.Printf("%s: %.3f cores, %d open; notices: %v, %d lost; commits: %v; reads: %v", mode,
		(after-before)/time.Since(start).Seconds(), n.open.Load(), n.notices.take(), n.lost.Load(), n.commits.take(), n.reads.take())
	return cmp.Or(err, lateErr)
}

func serverCPU(ctx context.Context, c *client.Client) (seconds float64, _ error) {
	status, err := c.Status(ctx)
	for _, n := range status.GetNodes() {
		if seconds += n.CpuSeconds; !n.Up {
			return 0, errors.New("node " + n.Name + " is down")
		}
	}
	return seconds, err
}

func (n *noticer) task(ctx context.Context, i int) {
	c, start := n.clients[i%len(n.clients)], time.Now()
	tx, err := c.Begin(ctx)
	if err != nil {
		n.commits.note(start, err)
		return
	}
	n.open.Add(1)
	told := n.work(ctx, tx, i, start)
	n.open.Add(-1)

	if i%spoilEvery == victimLag%spoilEvery {
		n.score(i, told)
		_ = tx.Discard() // only a kept transaction can fail to end
		tx, err = c.Begin(ctx)
	}
	for f := 0; f < taskWrites && err == nil; f++ {
		err = tx.WriteFile(ownFile(i, f), text(tx.ID().String(), ownFile(i, f), smallBytes).Bytes(), 0o644)
	}
	if i%spoilEvery == 0 && err == nil {
		err = tx.WriteFile(sharedFile(i+victimLag), []byte(tx.ID().String()), 0o644)
	}
	if start = time.Now(); err == nil {
		_, err = tx.Commit("")
	}
	if n.commits.note(start, err); i%spoilEvery == 0 && err == nil {
		n.spoiled.Store(i+victimLag, time.Now())
	}
}

// work reads for the task's whole time, and returns when it learned that it was doomed, if it did.
func (n *noticer) work(ctx context.Context, tx *client.Txn, i int, start time.Time) (told time.Time) {
	var doomed <-chan struct{}
	heed := func() {
		if told.IsZero() && n.mode.Load() == listen {
			doomed = tx.Doomed()
		}
	}
	next := rand.N(libraryFiles)
	read := func(name string) {
		start := time.Now()
		if _, err := tx.ReadFile(name); name == libraryFile(next) {
			n.reads.note(start, err)
		}
		next++
	}
	heed()
	for range firstReads {
		read(libraryFile(next))
	}
	// Polls must not keep step with the commits that they are looking for.
	phase, sharedAt := rand.N(time.Second), rand.N(taskSeconds-victimSeconds)
	for second := 0; second <= taskSeconds && ctx.Err() == nil; {
		select {
		case <-doomed:
			told, doomed = time.Now(), nil
			continue
		case <-time.After(time.Until(start.Add(min(time.Duration(second)*time.Second+phase, taskSeconds*time.Second)))):
		}
		if heed(); second == sharedAt {
			read(sharedFile(i))
		} else if second < taskSeconds {
			read(libraryFile(next))
		}
		if second++; told.IsZero() && n.mode.Load() == poll {
			if conflicts, _ := tx.Check(); len(conflicts) > 0 { // a failure shows as a late notice
				told = time.Now()
			}
		}
	}
	return told
}

func (n *noticer) score(victim int, told time.Time) {
	switch acknowledged, ok := n.spoiled.LoadAndDelete(victim); {
	case !ok || n.mode.Load() == never:
	case told.IsZero():
		n.lost.Add(1)
	default:
		n.notices.add(max(told.Sub(acknowledged.(time.Time)), 0), nil)
	}
}
