package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/kestrel-works/mews/client"
)

// Two processes, each with two goroutines, read in one following transaction while the tree keeps changing.
func TestAllThatFollowersReadIsOfOneSnapshot(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	files, dir := numbered("a/%d", 200), t.TempDir()
	changing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	changed := make(chan string)
	writer.Go(func() {
		for i := 0; changing.Err() == nil; i++ {
			name := files[rand.N(len(files))]
			if c.Transact(changing, func(_ context.Context, tx *client.Txn) error { return tx.Append(name, fmt.Append(nil, i)) }, client.Plain()) == nil {
				select {
				case changed <- name:
				default:
				}
			}
		}
	})
	for advanced := 0; advanced < 10; {
		first, err := c.BeginIn(t.Context(), dir, client.Follow())
		check(t, err)
		second, err := c.Resume(t.Context(), dir, first.ID())
		check(t, err)
		began := first.Snapshot()
		var readers sync.WaitGroup
		var seen [4][3]struct{ name, text string }
		for i, tx := range []*client.Txn{first, first, second, second} {
			readers.Go(func() {
				for j := range seen[i] {
					name := files[rand.N(len(files))]
					if j == i%3 {
						name = <-changed
					}
					data, _ := tx.ReadFile(name)
					seen[i][j].name, seen[i][j].text = name, string(data)
				}
			})
		}
		readers.Wait()
		check(t, first.Discard())
		then := c.At(t.Context(), first.Snapshot())
		for _, reads := range seen {
			for _, read := range reads {
				if data, _ := then.ReadFile(read.name); string(data) != read.text {
					t.Fatalf("%s was read as %q, but the final snapshot has %q", read.name, read.text, data)
				}
			}
		}
		if check(t, second.Close()); first.Snapshot() != began {
			advanced++
		}
	}
}
