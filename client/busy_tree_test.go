package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// This shows that long tasks land on real time. It is off because a run with 15m takes over a quarter of an hour. Turn it on after a
// change to reservations or validation. See journal/bugs/a-task-that-searches-or-renames-loses-for-ever.md.
var thinking = flag.Duration("think", 0, "how long the tasks of TestLongTasksLandOnABusyTree think; try 15m, with -timeout 1h")

// Five hundred agents each swap their row of a board once a minute, and commit a file elsewhere. Each long
// task relies on something that a rival changes once a minute. It runs on real time, so only when asked.
func TestLongTasksLandOnABusyTree(t *testing.T) {
	if *thinking == 0 {
		t.Skip("give -think")
	}
	binary := nodetest.Binary(t)
	for _, killed := range []int{-1, 0, 1, 2} {
		t.Run(fmt.Sprint("killing node ", killed), func(t *testing.T) {
			t.Parallel()
			cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Cuts: []string{"grep", "read", "walk"}})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = cluster.Close() })
			c := dial(t, cluster.Addrs(), client.WithTimeout(time.Minute))
			plant(t, c, "grep/lib/f=Symbol0", "walk/lib/f", "rename/lib/f", "read/f", "out/", "other/")
			stop := keepBusy(t, c)
			var tasks sync.WaitGroup
			for name, look := range longTasks {
				tasks.Go(func() { runLongTask(t, c, name, look) })
			}
			if killed >= 0 {
				time.Sleep(*thinking / 3)
				if err := cluster.Kill(killed); err != nil {
					t.Error(err)
				}
			}
			tasks.Wait()
			stop()
		})
	}
}

// longTasks each return what they rely on.
var longTasks = map[string]func(*client.Txn) (string, error){
	"grep": func(tx *client.Txn) (seen string, err error) {
		for i := range 10 {
			err = errors.Join(err, tx.Grep(".", client.Query{Pattern: fmt.Sprint("Symbol", i), LineNumbers: true}, func(m client.Match) error {
				seen += fmt.Sprintln(m)
				return nil
			}))
		}
		return seen, err
	},
	"walk":   func(tx *client.Txn) (string, error) { return namesUnder(tx, "walk") },
	"rename": func(tx *client.Txn) (string, error) { return scan(tx, "rename/lib") },
	"read": func(tx *client.Txn) (string, error) {
		data, err := tx.ReadFile("read/f")
		return string(data), err
	},
}

func namesUnder(tx *client.Txn, dir string) (names string, err error) {
	err = fs.WalkDir(tx, dir, func(path string, _ fs.DirEntry, err error) error {
		names += path + " "
		return err
	})
	return names, err
}

func runLongTask(t *testing.T, c *client.Client, name string, look func(*client.Txn) (string, error)) {
	var last *client.Txn
	var seen string
	attempts := 0
	err := c.Transact(t.Context(), func(ctx context.Context, tx *client.Txn) (err error) {
		if attempts, last = attempts+1, tx; attempts > 4 {
			return errors.New("it has lost four times")
		} else if seen, err = look(tx); err != nil {
			return err
		}
		if name == "rename" {
			err = tx.Rename("rename/lib", "rename/pkg")
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(*thinking):
			return errors.Join(err, tx.WriteFile("out/"+name, nil, 0o644))
		}
	})
	if err != nil {
		t.Errorf("%s: %v", name, err)
		return
	}
	outcome, err := c.Outcome(t.Context(), last.ID())
	then, failed := look(c.At(t.Context(), outcome.At-1))
	if t.Logf("%s landed at attempt %d", name, attempts); then != seen || err != nil || failed != nil {
		t.Errorf("%s saw %q, but landed on %q (%v, %v)", name, seen, then, err, failed)
	}
}

// keepBusy starts the short tasks. The function that it returns ends them, and checks the board.
func keepBusy(t *testing.T, c *client.Client) (stop func()) {
	const agents = 500
	row := func(agent, round int) string { return fmt.Sprintf("agent %03d round %03d %1000s\n", agent, round, "") }
	rounds := make([]int, agents)
	board := func() string {
		var b strings.Builder
		for agent, round := range rounds {
			b.WriteString(row(agent, round))
		}
		return b.String()
	}
	land(t, c, "board", board())
	over, running := make(chan struct{}), new(sync.WaitGroup)
	eachMinute := func(fn func(i int)) {
		running.Go(func() {
			for i, wait := 0, rand.N(time.Minute); ; i, wait = i+1, time.Minute {
				select {
				case <-over:
					return
				case <-time.After(wait):
					fn(i)
				}
			}
		})
	}
	do := func(fn func(*client.Txn) error) {
		if err := c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return fn(tx) }); err != nil {
			t.Errorf("a short task: %v", err)
		}
	}
	for agent := range agents {
		eachMinute(func(i int) {
			began := time.Now()
			do(func(tx *client.Txn) error {
				return errors.Join(tx.Swap("board", []byte(row(agent, i)), []byte(row(agent, i+1))), tx.WriteFile(fmt.Sprint("other/", agent), []byte(row(agent, i)), 0o644))
			})
			if rounds[agent]++; time.Since(began) > 30*time.Second {
				t.Errorf("a task that is in nobody's way took %v", time.Since(began))
			}
		})
	}
	for _, rival := range []func(i int) (path, line string){
		func(i int) (string, string) { return fmt.Sprint("grep/lib/", i), fmt.Sprint("Symbol", i%10) },
		func(i int) (string, string) { return fmt.Sprint("walk/lib/", i), "new" },
		func(i int) (string, string) { return fmt.Sprint("rename/lib/", i), "new" },
		func(int) (string, string) { return "read/f", "more" },
	} {
		eachMinute(func(i int) {
			path, line := rival(i)
			running.Go(func() { do(func(tx *client.Txn) error { return tx.Append(path, []byte(line+"\n")) }) })
		})
	}
	return func() {
		close(over)
		running.Wait()
		if peek(t, c, "board") != board() {
			t.Error("the board is wrong")
		}
	}
}
