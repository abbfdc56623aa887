package mount

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// The kernel throws away the size in the answer to a lookup if the file has been written since it asked. So here
// one shell's lookup is held up while another appends, its read is withdrawn, and the snapshot follows a longer file.
func TestAnAppendAfterAWithdrawnReadGoesAtTheEnd(t *testing.T) {
	nodetest.NeedFUSE(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := nodetest.Start(t, nodetest.Options{}).Client()
	commitAppend := func(text string) {
		must(c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Append("d/log", []byte(text)) }))
	}
	commitAppend("old\n")
	tx, err := c.BeginIn(t.Context(), filepath.Join(t.TempDir(), "txn"), client.Follow())
	must(err)
	dir := t.TempDir()
	m, err := New(t.Context(), c, tx, dir, Options{Scratch: t.TempDir(), Cache: &Cache{Dir: t.TempDir()}})
	must(err)
	defer Detach(dir)

	first := exec.Command("/bin/dash", "-c", `exec 3>> "$0"; kill -STOP $$; echo first >&3; exec 3>&-`, dir+"/d/log")
	must(first.Start())
	await(func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", first.Process.Pid))
		return bytes.Contains(status, []byte("stopped"))
	})
	d := m.root.child("d")
	d.mu.Lock()
	second := exec.Command("/bin/dash", "-c", `echo second >> "$0"`, dir+"/d/log")
	must(second.Start())
	await(func() bool {
		stacks := make([]byte, 4<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*node).shown"))
	})
	commitAppend("a longer line of theirs\n")
	must(first.Process.Signal(syscall.SIGCONT))
	must(first.Wait())
	await(func() bool { return len(m.openWriters()) == 0 })
	d.mu.Unlock()
	must(second.Wait())

	must(m.Close())
	_, err = tx.Commit("")
	must(err)
	if got, err := c.Peek(t.Context(), "d/log"); string(got) != "old\na longer line of theirs\nfirst\nsecond\n" {
		t.Errorf("the log holds %q (%v)", got, err)
	}
}

func await(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}
