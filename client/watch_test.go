package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func TestAWatchHasEveryCommitOnceInOrderAndResumes(t *testing.T) {
	t.Parallel()
	const writers, each = 4, 15
	_, c := start(t)
	after := begin(t, c).Snapshot()
	var mu sync.Mutex
	var want, got []string
	var writing sync.WaitGroup
	for w := range writers {
		writing.Go(func() {
			for i := range each {
				name := fmt.Sprint(w, "-", i)
				tx, err := c.Begin(t.Context())
				for _, dir := range []string{"a/b/", "a/sub/", "c/"} { // three shards, two of them watched
					if err == nil {
						err = tx.WriteFile(dir+name, nil, 0o644)
					}
				}
				var at workspace.Timestamp
				if err == nil {
					at, err = tx.Commit(name)
				}
				mu.Lock()
				want = append(want, fmt.Sprint(at, " ", name, " [a/b/", name, " a/sub/", name, "] ", err))
				mu.Unlock()
			}
		})
	}
	for len(got) < writers*each {
		for commit, err := range c.Watch(t.Context(), "a", after) {
			check(t, err)
			var files []workspace.Path
			for _, change := range slices.DeleteFunc(commit.Changes, func(c client.Changed) bool { return c.Kind == workspace.Dir }) {
				files = append(files, change.Path)
			}
			if got, after = append(got, fmt.Sprint(commit.At, " ", commit.Message, " ", files, " <nil>")), commit.At; len(got)%each == 0 {
				break
			}
		}
	}
	writing.Wait()
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("watched\n%q\nbut committed\n%q", got, want)
	}
}
