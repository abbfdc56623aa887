package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Whether or not a renewal between two pages goes through, the whole result is that of one snapshot.
func TestARenewalBetweenPages(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	dir := t.TempDir()
	results := map[string]func(*client.Txn, func(...any) error) error{
		"walk": func(tx *client.Txn, show func(...any) error) error {
			return tx.Walk(".", func(p string, _ workspace.Kind) error { return show(p) })
		},
		"scan": func(tx *client.Txn, show func(...any) error) error {
			return tx.Scan(".", true, func(p string, _ *api.Entry, c *api.Content) error { return show(p, string(c.GetData())) })
		},
		"grep": func(tx *client.Txn, show func(...any) error) error {
			return tx.Grep(".", client.Query{Pattern: "1"}, func(m client.Match) error { return show(m) })
		},
	}
	moves := 0
	for name, result := range results {
		for _, theirs := range [][]string{{"put c/x 11"}, {"put c/y 2"}, {"put a/x 11", "put c/x 11"}, {"mv a/x c/y"}, {"mv c/x a/y"}} {
			plant(t, c, "a/x=1", "a/sub/x=1", "b/x=1", "c/x=1") // on several shards
			tx := beginKept(t, c, dir, client.Follow())
			var shown, want []string
			check(t, result(tx, func(item ...any) error {
				if shown = append(shown, fmt.Sprint(item)); len(shown) == 1 {
					if others(t, c, theirs...); tx.Renew() {
						moves++
					}
				}
				return nil
			}))
			check(t, result(c.At(t.Context(), tx.Snapshot()), func(item ...any) error { want = append(want, fmt.Sprint(item)); return nil }))
			if !slices.Equal(shown, want) {
				t.Errorf("%s beside %q showed %q, but its snapshot has %q", name, theirs, shown, want)
			}
			validated, err := tx.Check()
			check(t, err)
			if _, compared, err := tx.RetryByComparing(); err != nil || (len(compared) == 0) != (len(validated) == 0) {
				t.Errorf("%s beside %q: %v\nvalidated:%s\ncompared:%s", name, theirs, err, listed(validated), listed(compared))
			}
		}
	}
	if moves == 0 {
		t.Error("no renewal went through")
	}
}

// Agents add to one counter, while another handle renews each transaction without a pause, through its reads, commits and retries.
func TestRenewalsRaceWithEverything(t *testing.T) {
	t.Parallel()
	const agents, rounds = 3, 4
	_, c := start(t)
	plant(t, c, "n=0")
	dir := t.TempDir()
	var wg sync.WaitGroup
	for range agents {
		wg.Go(func() {
			for range rounds {
				if err := incrementWhileRenewed(t.Context(), c, dir); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	wantFile(t, begin(t, c), "n", strconv.Itoa(agents*rounds))
}

func incrementWhileRenewed(ctx context.Context, c *client.Client, dir string) error {
	var renewers sync.WaitGroup
	defer renewers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tx, err := c.BeginIn(ctx, dir, client.Follow(), client.Reserving(0))
	for err == nil {
		twin, twinErr := c.Resume(ctx, dir, tx.ID())
		if twinErr != nil {
			return twinErr
		}
		renewers.Go(func() {
			defer twin.Close()
			for ctx.Err() == nil && !twin.Ended() {
				twin.Renew()
			}
		})
		if err = bump(tx, "n"); err == nil {
			_, err = tx.Commit("")
		}
		if !errors.Is(err, workspace.Conflicted) {
			break
		}
		tx, _, err = tx.Retry()
	}
	return err
}
