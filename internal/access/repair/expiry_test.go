package repair_test

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A conflict keeps the snapshot from being renewed, and one call lasts until it has expired.
func TestAnExpiredSnapshotIsAnOrdinaryRetry(t *testing.T) {
	nodetest.NeedFUSE(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cache := &mount.Cache{Dir: t.TempDir(), Bytes: 1 << 30}
	cluster, letExpire := nodetest.StartExpiring(t, 1500*time.Millisecond, nodetest.Options{})
	c, err := client.Dial(cluster.Addrs(), client.WithCache(cache.Get))
	must(err)
	defer c.Close()
	put := func(name, text string) {
		must(c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteFile(name, []byte(text), 0o644) }))
	}
	put("d/read", "one\ntwo\n")
	put("d/later", "later\n")
	tx, err := c.BeginIn(t.Context(), t.TempDir(), client.Follow())
	must(err)
	dir := t.TempDir()
	m, err := mount.New(t.Context(), c, tx, dir, mount.Options{Scratch: t.TempDir(), Cache: cache, Supervised: true})
	must(err)
	defer m.Close()
	task := repair.New(c, m, repair.Options{Message: func() string { return "" }, Notef: t.Logf})
	call := func(script string) error {
		must(task.Started(repair.Call{ID: "call", Command: script}))
		defer task.Finished("call")
		return exec.Command("sh", "-c", "cd "+dir+" && "+script).Run()
	}

	must(call("cat d/read; ls d; echo mine > mine"))
	must(task.Started(repair.Call{ID: "long", Command: "make"}))
	put("d/read", "one\nthree\n")
	put("d/new", "")
	letExpire()
	for now := c.At(t.Context(), tx.Snapshot()); !errors.Is(err, workspace.Expired); time.Sleep(50 * time.Millisecond) {
		_, err = now.Stat("d")
	}
	if call("cat d/later") == nil {
		t.Fatal("it has read from a snapshot that has expired")
	}
	task.Finished("long")

	notice, err := task.News(t.Context(), 8000)
	must(err)
	for _, want := range []string{"d/read: modified", " one\n-two\n+three\n", "d: changed after you listed it", "  d/new\n", "Stale file handle", "d/later"} {
		if !strings.Contains(notice.Text, want) {
			t.Errorf("the notice lacks %q:\n%s", want, notice.Text)
		}
	}
	for _, blind := range []string{"echo mine > d/new", "rm d/new", "mv mine d/new"} { // nothing says which name in d is the new one
		if call(blind) == nil {
			t.Errorf("%q has covered a file that the model does not know of", blind)
		}
	}
	task.Heard(notice)
	must(call("cat d/later >> mine; ls d | grep new"))
	if notice, err = task.Land(t.Context(), 8000); err != nil || notice != nil || task.Landed().At == 0 {
		t.Fatalf("it has not landed: %v, %v", notice, err)
	}
}
