package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/kestrel-works/mews/client"
)

// crowd has many agents change one file as fast as they can, in ways that must take turns.
func crowd(ctx context.Context) error {
	const agents = 200
	return withCluster(ctx, cmp.Or(*nodes, 3), nil, func(c *client.Client) error {
		if err := c.Cut(ctx, "board", "own"); err != nil {
			return err
		}
		// The rows have no newline, and each ends as the next begins, so no two swaps are independent.
		row := func(agent, turn int) []byte { return fmt.Appendf(nil, "|%d:%d|", agent, turn) }
		if err := c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
			board := bytes.Repeat([]byte("."), 32<<10)
			for agent := range agents {
				board = append(board, row(agent, 0)...)
			}
			return tx.WriteFile("board/rows", board, 0o644)
		}); err != nil {
			return err
		}
		jostle(ctx, c, "swap", agents, func(tx *client.Txn, agent, turn int) error {
			return tx.Swap("board/rows", row(agent, turn), row(agent, turn+1))
		})
		jostle(ctx, c, "rewrite", agents, func(tx *client.Txn, _, _ int) error {
			board, err := tx.ReadFile("board/rows")
			return cmp.Or(err, tx.WriteFile("board/rows", board, 0o644))
		})
		return nil
	})
}

// jostle counts what lands within the window. Each task also writes a file of its agent's own.
func jostle(ctx context.Context, c *client.Client, name string, agents int, change func(tx *client.Txn, agent, turn int) error) {
	ctx, cancel := context.WithTimeout(ctx, *window)
	defer cancel()
	var watch stopwatch
	var running sync.WaitGroup
	for agent := range agents {
		running.Go(func() {
			for turn := 0; ; turn++ {
				start := time.Now()
				err := c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
					return cmp.Or(change(tx, agent, turn), tx.WriteFile(fmt.Sprint("own/", agent), nil, 0o644))
				}, client.Plain())
				if ctx.Err() != nil {
					return
				}
				watch.note(start, err)
			}
		})
	}
	running.Wait()
	tasks := watch.take()
	log.Printf("%s: %.1f landed a second; %v", name, float64(len(tasks.took)-tasks.failed)/window.Seconds(), tasks)
}
