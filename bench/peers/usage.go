package main

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A usage is what the kernel has counted. The servers are all the descendants of this
// process, since only one system runs at a time.
type usage struct {
	wall, clientCPU, serverCPU time.Duration
	diskBytes                  int64 // that the servers sent towards the disk
}

// tick is the unit of CPU time in /proc.
const tick = 10 * time.Millisecond

var epoch = time.Now()

// readUsage counts processes that have ended too: the kernel adds theirs to their parents' figures.
func readUsage() (usage, error) {
	servers, err := descendants()
	if err != nil {
		return usage{}, err
	}
	var u usage
	for _, p := range servers {
		if stat, err := p.Stat(); err == nil { // or it has just ended
			u.serverCPU += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
		}
		if io, err := p.IO(); err == nil { // not every kernel tells
			u.diskBytes += int64(io.WriteBytes) - io.CancelledWriteBytes
		}
	}
	var self syscall.Rusage
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &self)
	u.wall, u.clientCPU = time.Since(epoch), time.Duration(self.Utime.Nano()+self.Stime.Nano())
	return u, err
}

func (u usage) since(v usage) usage {
	return usage{u.wall - v.wall, u.clientCPU - v.clientCPU, u.serverCPU - v.serverCPU, u.diskBytes - v.diskBytes}
}

func descendants() ([]procfs.Proc, error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	children := map[int][]procfs.Proc{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p)
		}
	}
	found := children[os.Getpid()]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].PID]...)
	}
	return found, nil
}
