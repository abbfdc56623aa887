package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A side is one transaction of a race, and the tree if it alone commits.
type side struct {
	steps []string
	wins  string
}

// TestRaces sends the two commits of each anomaly at the same moment, through
// different nodes. Exactly one must land, and the other must name it.
func TestRaces(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for _, race := range []struct {
		name  string
		tree  []string
		sides [2]side
	}{
		{"lost update", []string{"a/n=0"}, [2]side{
			{[]string{"read a/n", "put a/n 1"}, "a/ a/n=1"},
			{[]string{"read a/n", "put a/n 2"}, "a/ a/n=2"},
		}},
		{"write skew", []string{"a/x", "b/x"}, [2]side{
			{[]string{"stat b/x", "rm a/x"}, "a/ b/ b/x"},
			{[]string{"stat a/x", "rm b/x"}, "a/ a/x b/"},
		}},
		{"phantom", []string{"a/", "b/"}, [2]side{
			{[]string{"ls a", "put b/x"}, "a/ b/ b/x"},
			{[]string{"walk b", "put a/x"}, "a/ a/x b/"},
		}},
		{"crossing renames", []string{"a/x", "b/y"}, [2]side{
			{[]string{"mv a b/a"}, "b/ b/a/ b/a/x b/y"},
			{[]string{"mv b a/b"}, "a/ a/b/ a/b/y a/x"},
		}},
		{"create under removal", []string{"a/sub/"}, [2]side{
			{[]string{"rm-r a"}, ""},
			{[]string{"put a/sub/x"}, "a/ a/sub/ a/sub/x"},
		}},
	} {
		t.Run(race.name, func(t *testing.T) {
			for range 15 {
				plant(t, c, race.tree...)
				winner := runRace(t, c, race.sides)
				wantTree(t, begin(t, c), race.sides[winner].wins)
			}
		})
	}
}

func runRace(t *testing.T, c *client.Client, sides [2]side) (winner int) {
	txs := [2]*client.Txn{begin(t, c), begin(t, c)}
	for i, side := range sides {
		for _, step := range side.steps {
			_, err := perform(txs[i], step)
			check(t, err)
		}
	}
	var errs [2]error
	var group sync.WaitGroup
	for i, tx := range txs {
		group.Go(func() { _, errs[i] = tx.Commit("") })
	}
	group.Wait()

	if errs[0] != nil {
		winner = 1
	}
	check(t, errs[winner])
	wantError(t, errs[1-winner], workspace.Conflicted, "by "+txs[winner].ID().String())
	return winner
}

func TestSharedParentsDoNotRace(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	var txs []*client.Txn
	for _, name := range numbered("a/sub/new/%d", 8) {
		tx := begin(t, c)
		check(t, tx.WriteFile(name, nil, 0o644))
		txs = append(txs, tx)
	}
	var group errgroup.Group
	for _, tx := range txs {
		group.Go(func() error { _, err := tx.Commit(""); return err })
	}
	check(t, group.Wait())
	if names, err := look(begin(t, c), "ls", "a/sub/new"); names != "0 1 2 3 4 5 6 7" {
		t.Errorf("the directory holds %q (%v)", names, err)
	}
}

// Workers add to counters on three shards at once. No addition may be lost or
// doubled, and no attempt, even a doomed one, may see the counters differ.
func TestTransactCountsExactly(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "a/n=0", "b/n=0", "c/n=0")
	const workers, each = 6, 8
	var group errgroup.Group
	for range workers {
		group.Go(func() (err error) {
			for range each {
				err = errors.Join(err, c.Transact(t.Context(), addOne))
			}
			return err
		})
	}
	check(t, group.Wait())
	wantTree(t, begin(t, c), "a/ a/n=48 b/ b/n=48 c/ c/n=48")
}

func addOne(_ context.Context, tx *client.Txn) error {
	var first string
	for i, name := range []string{"a/n", "b/n", "c/n"} {
		data, err := tx.ReadFile(name)
		if err != nil {
			return err
		}
		if i == 0 {
			first = string(data)
		} else if string(data) != first {
			return fmt.Errorf("read skew: a/n is %s and %s is %s", first, name, data)
		}
		n, _ := strconv.Atoi(first)
		if err := tx.WriteFile(name, []byte(strconv.Itoa(n+1)), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func TestTransact(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	mine := errors.New("the caller's own error")
	spoil := func(*client.Txn) error { return c.Transact(t.Context(), addOne) }
	for name, test := range map[string]struct {
		first    func(*client.Txn) error // after the first attempt has read a/n
		readOnly bool
		attempts int
		err      error
	}{
		"redoes a conflict":        {first: spoil, attempts: 2},
		"never aborts a read-only": {first: spoil, readOnly: true, attempts: 1},
		"redoes when fenced": {attempts: 2, first: func(tx *client.Txn) error {
			_, err := c.Outcome(t.Context(), tx.ID())
			return err
		}},
		"redoes when expired":  {first: func(*client.Txn) error { return workspace.Expired }, attempts: 2},
		"stops at unknown":     {first: func(*client.Txn) error { return workspace.Unknown }, attempts: 1, err: workspace.Unknown},
		"stops when fn failed": {first: func(*client.Txn) error { return mine }, attempts: 1, err: mine},
	} {
		t.Run(name, func(t *testing.T) {
			plant(t, c, "a/n=0", "b/n=0", "c/n=0")
			attempts := 0
			err := c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
				_, err := tx.ReadFile("a/n")
				check(t, err)
				if !test.readOnly {
					check(t, tx.WriteFile("out", nil, 0o644))
				}
				if attempts++; attempts == 1 {
					return test.first(tx)
				}
				return nil
			})
			if !errors.Is(err, test.err) || attempts != test.attempts {
				t.Errorf("got %v after %d attempts, want %v after %d", err, attempts, test.err, test.attempts)
			}
			_, err = begin(t, c).Stat("out")
			if landed := err == nil; landed != (test.err == nil && !test.readOnly) {
				t.Errorf("landed is %v", landed)
			}
		})
	}
}
