package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
)

func TestAPagedListingSurvivesSplitsAndCommitsBetweenItsPages(t *testing.T) {
	b := startBare(t, nil)
	dirs := []string{"a/p", "a/q", "a/r", "a/s"}
	var files []string
	for _, dir := range dirs {
		files = append(files, dir+"/1", dir+"/2", dir+"/3")
	}
	b.land(t, b.begin(t, files...))

	var got []string
	list := &api.ListRequest{Snapshot: b.begin(t).Snapshot, Path: "a", Recursive: true, Limit: 2}
	for n := 0; n == 0 || len(list.After) > 0; n++ {
		page, err := b.List(t.Context(), list)
		must(t, err)
		for _, item := range page.Items {
			got = append(got, item.Path)
		}
		list.After = page.Next

		// From the far end, so that these fall ahead of the listing at first, and then behind it.
		dir := dirs[len(dirs)-1-n%len(dirs)]
		change := b.begin(t, dir+"/0")
		change.Changes = append(change.Changes, remove(dir+"/2"))
		b.land(t, change)
		must(t, b.Client().Cut(t.Context(), dir))
	}
	if want := slices.Concat(dirs, files); !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestAWallClockThatJumpsAgesNoSnapshot(t *testing.T) {
	var skew atomic.Int64
	b := startBare(t, func(w *node.World) {
		w.Wall = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
	})
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		open, start := b.begin(t, "a/f"), time.Now()
		skew.Store(int64(jump))
		b.begin(t)
		b.Restart(0) // a new oracle must not start from the wall clock either
		b = connect(t, b.Cluster)

		aged := time.Duration(b.land(t, open)-open.Snapshot) * time.Microsecond
		if aged <= 0 || aged > time.Since(start)+time.Minute {
			t.Errorf("after a jump of %v, the snapshot had aged by %v", jump, aged)
		}
	}
}
