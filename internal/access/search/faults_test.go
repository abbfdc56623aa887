package search_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func (w *world) dial(options ...client.Option) {
	c, err := client.Dial(w.cluster.Addrs(), options...)
	must(w, err)
	w.Cleanup(func() { _ = c.Close() })
	w.client = c
}

func TestAFailedSearchIsNeverTakenForNoMatch(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	w.dial(client.WithTimeout(3 * time.Second))
	k := w.mounted(nil, func(root string) {
		w.prints(root, "echo work > done; rg -l Log", "lib/log.go")
		w.cluster.Stop(0)
		w.prints(root, "{ grep -rs Dial .; echo $?; } 2> /dev/null", "2")
		w.cluster.Restart(0)
	})
	if _, err := k.Commit(""); !strings.Contains(fmt.Sprint(err), "mews drop") {
		t.Errorf("the commit was not held back: %v", err)
	}
}

func TestASearchFindsWhatItsTokenMayRead(t *testing.T) {
	w := newWorld(t)
	w.cluster = nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	w.client = w.cluster.Client()
	w.commit(smallTree...)
	token, err := w.cluster.Authority.Issue(&api.Grant{Identity: "team", Write: []string{"lib"}}, time.Now(), time.Hour, 0)
	must(t, err)
	w.dial(client.WithToken(token))
	w.mounted(nil, func(root string) {
		w.prints(root, "grep -rl Dial lib | sort", "lib/gen/net.py lib/net.go")
		w.prints(root, "cd lib; rg -l Log", "log.go")
		w.prints(root, "{ grep -rl Dial; echo $?; } 2>&1", "grep: .: Permission denied 2")
	})
}

// A ripgrep with no path is shown files that others are removing, and holds all the names for a moment.
func TestSamplesBesideCommitsThatAddAndRemoveFiles(t *testing.T) {
	w := newWorld(t)
	w.commit(change{"", "a/keep", "pin\n"}, change{"", "m/0/f", "x"})
	var writer sync.WaitGroup
	var done atomic.Bool
	writer.Go(func() {
		for i := 1; !done.Load(); i++ {
			w.commit(change{"remove", fmt.Sprint("m/", i-1), ""}, change{"", fmt.Sprintf("m/%d/f", i), "x"})
		}
	})
	defer writer.Wait()
	defer done.Store(true)
	k := w.mounted(nil, func(root string) {
		w.prints(root, `again() { for i in {1..15}; do rg "$@" 2>&1 | head -1; done; }
			(again pin & again -j1 pin & again -uu pin & wait) | sort | uniq -c | xargs`, "45 a/keep:pin")
	})
	if conflicts := k.conflicts(t); len(conflicts) > 0 {
		t.Errorf("conflicts: %v", conflicts)
	}
}
