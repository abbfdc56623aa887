package chaos

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/workspace"
)

// conditions are what is wrong with one node's machine. They live in a file
// beside its data, so that they outlast the process and its command never changes.
type conditions struct {
	Links map[string]link // by the address dialled
	// Detours lets the node route around its broken links. Without it Raft has to live with them.
	Detours  bool
	Skew     time.Duration
	DiskFull bool
	// CrashAt ends the process at that step of CrashIn, or if that is zero, of any commit.
	CrashAt commit.Step
	CrashIn workspace.TxnID `json:",omitzero"`
}

func conditionsFile(dataDir string) string { return dataDir + ".conditions" }

// memoryDir stands for the memory of the node's machine. A reboot empties it.
func memoryDir(dataDir string) string { return dataDir + ".memory" }

func (c *conditions) save(dataDir string) error {
	path := conditionsFile(dataDir)
	data, err := json.Marshal(c)
	if err == nil {
		err = os.WriteFile(path+".new", data, 0o666)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// exitAtStep is the exit code of a node that crashed where it was told to.
const exitAtStep = 86

// A machine obeys the conditions, inside the node's process.
type machine struct {
	dataDir string
	loading sync.Mutex
	now     atomic.Pointer[conditions]
}

// World surrounds the node that keeps its data in dataDir with the faults that a
// run orders. It is for a process that runs nothing else, and ends with the node.
func World(dataDir string) node.World {
	m := &machine{dataDir: dataDir}
	m.now.Store(new(conditions))
	m.load()
	go func() {
		for range time.Tick(pollInterval) {
			m.load()
		}
	}()
	wires := network{
		link:  func(addr string) link { return m.now.Load().Links[addr] },
		renew: func() { m.load() },
	}
	return node.World{
		Disk:       errorfs.Wrap(node.Disk(), errorfs.InjectorFunc(m.write)),
		Memory:     rooted{vfs.Default, memoryDir(dataDir)},
		Dial:       wires.dial,
		Unroutable: m.unroutable,
		Wall:       func() time.Time { return time.Now().Round(0).Add(m.now.Load().Skew) },
		Reached:    m.reached,
	}
}

func (m *machine) load() *conditions {
	m.loading.Lock()
	defer m.loading.Unlock()
	fresh := new(conditions)
	if data, err := os.ReadFile(conditionsFile(m.dataDir)); err == nil && json.Unmarshal(data, fresh) == nil {
		m.now.Store(fresh)
	}
	return m.now.Load()
}

func (m *machine) unroutable(addr string) bool {
	c := m.now.Load()
	l := c.Links[addr]
	return !c.Detours && (l.Mute || l.Deaf || l.Reset)
}

// write refuses whatever needs room. A full disk can still read and remove.
func (m *machine) write(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if m.now.Load().DiskFull {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

func (m *machine) reached(step commit.Step, id workspace.TxnID) {
	if c := m.load(); step == c.CrashAt && id == cmp.Or(c.CrashIn, id) {
		fmt.Fprintf(os.Stderr, "chaos: crashing at step %s of %s\n", step, id)
		os.Exit(exitAtStep)
	}
}

// rooted puts under a directory the calls that the witness makes.
type rooted struct {
	vfs.FS
	root string
}

func (r rooted) MkdirAll(dir string, perm os.FileMode) error {
	return r.FS.MkdirAll(filepath.Join(r.root, dir), perm)
}

func (r rooted) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return r.FS.OpenReadWrite(filepath.Join(r.root, name), category, opts...)
}
