package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/node"
)

const (
	defaultNodes = 3
	maxNodes     = 1000
)

// A layout is what a cluster must remember to resume: members know each other by
// address, and a cluster is founded only once, even if all its disks are lost.
type layout struct {
	Nodes   int  `json:"nodes"`
	Port    int  `json:"port"`
	Founded bool `json:"founded"`

	reserved []net.PacketConn
}

func layoutFile(dir string) string { return filepath.Join(dir, "layout.json") }

// loadLayout reads the layout in dir, or plans and saves one. Zero asks for nothing in particular.
func loadLayout(dir string, nodes, port int) (*layout, error) {
	data, err := os.ReadFile(layoutFile(dir))
	if errors.Is(err, os.ErrNotExist) {
		l, err := planLayout(cmp.Or(nodes, defaultNodes), port)
		if err != nil {
			return nil, err
		}
		return l, writeJSON(layoutFile(dir), l)
	}
	if err != nil {
		return nil, err
	}
	var l layout
	if err := json.Unmarshal(data, &l); err != nil {
		return nil, fmt.Errorf("read %s: %w", layoutFile(dir), err)
	}
	if cmp.Or(nodes, l.Nodes) != l.Nodes || cmp.Or(port, l.Port) != l.Port {
		return nil, fmt.Errorf("%s holds a cluster of %d nodes from port %d; resume it as it is, or choose another directory", dir, l.Nodes, l.Port)
	}
	return &l, l.checkPorts()
}

func planLayout(nodes, port int) (*layout, error) {
	if nodes < 1 || nodes > maxNodes {
		return nil, fmt.Errorf("a local cluster has 1 to %d nodes, not %d", maxNodes, nodes)
	}
	l := &layout{Nodes: nodes, Port: port}
	if port != 0 {
		return l, l.checkPorts()
	}
	// These lie below the ports that the kernel gives to outgoing connections, one
	// of which could otherwise take a node's port while the node is down.
	const lowest, highest, tries = 10_000, 32_000, 100
	var err error
	for range tries {
		l.Port = lowest + rand.IntN(highest-lowest-nodes)
		if err = cmp.Or(l.reserve(), l.checkPorts()); err == nil {
			return l, nil
		}
		l.release()
	}
	return nil, fmt.Errorf("found no %d free ports in a row: %w", nodes, err)
}

// reserve keeps another cluster from choosing these ports while a node has yet to listen, or is down.
// It holds the UDP ports of the same numbers, for which the nodes have no use.
func (l *layout) reserve() error {
	for _, addr := range l.addrs() {
		held, err := net.ListenPacket("udp", addr)
		if err != nil {
			return err
		}
		l.reserved = append(l.reserved, held)
	}
	return nil
}

func (l *layout) release() {
	for _, held := range l.reserved {
		held.Close()
	}
	l.reserved = nil
}

// checkPorts keeps us from mistaking somebody else's node for our own.
func (l *layout) checkPorts() error {
	for _, addr := range l.addrs() {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d: %w", l.Port, l.Port+l.Nodes-1, err)
		}
		listener.Close()
	}
	return nil
}

func (l *layout) addrs() []string {
	addrs := make([]string, l.Nodes)
	for i := range addrs {
		addrs[i] = net.JoinHostPort("127.0.0.1", strconv.Itoa(l.Port+i))
	}
	return addrs
}

// nodes deals the nodes out over three zones.
func (l *layout) nodes(binary, dir string) []Node {
	addrs := l.addrs()
	nodes := make([]Node, len(addrs))
	for i, addr := range addrs {
		name, zone := fmt.Sprintf("n%d", i+1), fmt.Sprintf("z%d", i%3+1)
		data := filepath.Join(dir, name)
		nodes[i] = Node{
			Name: name, Zone: zone, Addr: addr, Dir: data, Log: data + ".log",
			Command: []string{binary, "node", "--name", name, "--zone", zone, "--addr", addr, "--dir", data, "--join", strings.Join(addrs, ",")},
		}
	}
	return nodes
}

// share is the flags that keep a node to its part of the machine. One that takes
// every core for its own spends much of them on threads that look for work.
func (l *layout) share(cache int64) []string {
	const leastCores, allCaches, leastCache = 2, 4 << 30, 16 << 20
	cores := max((runtime.GOMAXPROCS(0)+l.Nodes-1)/l.Nodes, leastCores)
	cache = cmp.Or(cache, min(max(allCaches/int64(l.Nodes), leastCache), node.DefaultCacheBytes))
	return []string{"--cores", strconv.Itoa(cores), "--cache", strconv.FormatInt(cache, 10)}
}

// diskReserve is the flags for a disk that is mostly used. A server keeps gigabytes of a large disk free, and by that
// rule a laptop or a build machine with only a few left could take no writes. A small disk has a small reserve already.
func diskReserve(disk vfs.DiskUsage) []string {
	if disk.TotalBytes <= 4<<30 || disk.AvailBytes > 10<<30 {
		return nil
	}
	return []string{"--disk-reserve", "512MiB"}
}

// writeJSON replaces a file in one step, so that nobody reads half of it.
func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(append(data, '\n'))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
