package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/workspace"
)

// A machine is a disk, a memory and a clock, on which one node runs at a time.
type machine struct {
	world      *world
	name, zone string
	host       host
	// Both are durations: how wrong the time of day is, and how long a sync may have to wait.
	skew, syncDelay atomic.Int64
	// dismissed: it is being removed, so it may stop when it hears that it has been.
	dismissed atomic.Bool

	mu           bubbleMutex // held while a node starts, which may wait for a slow disk
	rng          *rand.Rand
	disk, memory *vfs.MemFS
	backup       *vfs.MemFS   // an old copy of the disk
	backups      []*vfs.MemFS // every copy so far
	process      *process     // nil while it is down
	held         int          // by how many faults it is kept down
}

// A bubbleMutex may be held while virtual time passes. To wait for a sync.Mutex stops the clock; to wait for a channel does not.
type bubbleMutex chan struct{}

func (mu bubbleMutex) Lock()   { mu <- struct{}{} }
func (mu bubbleMutex) Unlock() { <-mu }

const (
	dataDir  = "/var/mews"
	storeDir = dataDir + "/store"
)

// A process is one run of a node.
type process struct {
	*node.Node
	port *port
}

// A crash is a way for a node to end.
type crash struct {
	// power: the machine goes too, with its memory and all but kept percent of the unsynced writes.
	power bool
	kept  int
}

var kill = crash{kept: 100}

func (c crash) String() string {
	if c.power {
		return fmt.Sprintf("power loss, keeping %d%% of unsynced writes", c.kept)
	}
	return "kill"
}

// start runs a node, always with the same configuration. The caller holds m.mu.
func (m *machine) start() {
	w, disk := m.world, m.disk
	p := &process{port: w.net.attach(m.host)}
	n, err := node.Start(node.Config{
		Name: m.name, Zone: m.zone, Addr: string(m.host), Dir: dataDir, Join: w.addrs, CacheBytes: 8 << 20,
		Log: w.logWith(unlessHarmed{disk, w.alarms}).With("node", m.name),
		World: node.World{
			Disk: disk, Memory: m.memory, Listener: p.port, Dial: p.port.dial, Unroutable: p.port.unroutable,
			Wall:         func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) },
			SyncInterval: func() time.Duration { return time.Duration(m.syncDelay.Load()) },
			Reached:      func(step commit.Step, _ workspace.TxnID) { w.traps.spring(step, m, p.port) },
		},
	})
	if err != nil {
		w.log.Error("the node would not start", "node", m.name, "err", err)
		return
	}
	p.Node, m.process = n, p
	w.processes.Go(func() {
		err := n.Wait()
		if _, statErr := disk.Stat(storeDir); errors.Is(err, workspace.Corrupt) && statErr != nil { // it has set its store aside, and logged that
			m.startAgain(p)
		} else if err != nil && (!m.dismissed.Load() || !errors.Is(err, node.ErrRemoved)) {
			w.log.Error("the node failed by itself", "node", m.name, "err", err)
		}
	})
}

// startAgain does as node.Run would, unless the process has been crashed meanwhile.
func (m *machine) startAgain(p *process) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == p {
		m.process = nil
		p.port.sever(false)
		m.start()
	}
}

// crash ends the node at this instant, and keeps it down until release is called.
//
// Goroutines cannot be killed. So the process is cut off from the network and
// left with a disk and a memory that nobody will look at again, and then it is
// asked to stop. Nothing that it does meanwhile can be seen.
func (m *machine) crash(c crash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held++
	if p := m.process; p != nil {
		m.process = nil
		p.port.sever(c.power)
		m.memory = m.copy(m.memory, 100) // first, for it never runs ahead of the disk
		m.disk = m.copy(m.disk, c.kept)
		m.world.processes.Go(func() { _ = p.Stop() }) // start reports a failure
	}
	if c.power {
		m.memory = vfs.NewCrashableMem()
	}
}

func (m *machine) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held--; m.held == 0 {
		m.start()
	}
}

func (m *machine) presentDisk() vfs.FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.disk
}

func (m *machine) copy(fs *vfs.MemFS, kept int) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: m.rng})
}

func (m *machine) backUp() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.backup = m.copy(m.disk, 100)
	m.backups = append(m.backups, m.backup)
}

// forget swaps the disk of a machine that is down for an empty one, or for its backup.
func (m *machine) forget(everything bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.disk = vfs.NewCrashableMem(); !everything {
		m.disk = m.copy(m.backup, 100)
	}
}
