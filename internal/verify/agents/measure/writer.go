package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// stir rewrites five source files in each commit, anywhere but in the shop, until the function that it returns is called.
func (l *lab) stir() (stop func(), _ error) {
	const writers, filesEach = 64, 5
	files, err := l.sourceFiles()
	if err != nil || *commits == 0 {
		return func() {}, err
	}
	var mu sync.Mutex
	var took []time.Duration
	var waited time.Duration
	var failed int
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	began, due := time.Now(), time.Tick(time.Second/time.Duration(*commits))
	for share := range slices.Chunk(files, len(files)/writers+1) {
		wg.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-due:
				}
				start, from := time.Now(), rand.N(max(len(share)-filesEach, 1))
				wait, err := l.rewrite(share[from:min(from+filesEach, len(share))])
				mu.Lock()
				if took, waited = append(took, time.Since(start)), waited+wait; err != nil {
					failed++
				}
				mu.Unlock()
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
		if slices.Sort(took); len(took) > 0 {
			fmt.Printf("beside it: %.0f unrelated commits a second, p99 %v, %d failed; they waited %v for reservations\n",
				float64(len(took)-failed)/time.Since(began).Seconds(), took[len(took)*99/100].Round(time.Millisecond), failed, waited)
		}
	}, nil
}

func (l *lab) sourceFiles() (files []string, _ error) {
	tx, err := l.client.Begin(l.ctx)
	if err != nil {
		return nil, err
	}
	all := 0
	err = tx.Walk(top, func(name string, kind workspace.Kind) error {
		if kind != workspace.File {
			return nil
		}
		if all++; slices.Contains([]string{".go", ".java", ".js", ".php", ".py", ".rs", ".ts"}, path.Ext(name)) && !strings.HasPrefix(name, top+"/"+shop) {
			files = append(files, name)
		}
		return nil
	})
	fmt.Printf("the tree has %d files\n", all)
	return files, err
}

func (l *lab) rewrite(files []string) (waited time.Duration, err error) {
	err = l.client.Transact(l.ctx, func(_ context.Context, tx *client.Txn) error {
		for _, name := range files {
			text, err := tx.ReadFile(name)
			if err == nil {
				err = tx.WriteFile(name, fmt.Appendf(text, "// %x\n", rand.Uint32()), 0o644)
			}
			if err != nil {
				return err
			}
		}
		_, err := tx.Commit("Something else")
		waited += tx.Waited()
		return err
	})
	return waited, err
}
