package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/verify/local"
)

// nodeMemoryMiB is the memory of the machine that each node stands for.
const nodeMemoryMiB = 4 << 10

// A division gives each party its own cores, as lists for taskset.
type division struct {
	nodes         [3]string
	fleet, abuser string
}

// divideCores shares out the cores that this process may use, and moves it to the abuser's.
func divideCores() (d division, _ error) {
	var cpus []string
	for span := range strings.SplitSeq(procStatus(os.Getpid(), "Cpus_allowed_list"), ",") {
		from, to, _ := strings.Cut(span, "-")
		first, err := strconv.Atoi(from)
		if err != nil {
			return d, fmt.Errorf("this benchmark needs Linux's /proc: %w", err)
		}
		last, _ := strconv.Atoi(cmp.Or(to, from))
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	*cores = cmp.Or(*cores, min(max(len(cpus)/6, 1), 4))
	if need := 3**cores + 2; len(cpus) < need {
		return d, fmt.Errorf("three nodes, the fleet and the abuser need %d cores, and there are %d", need, len(cpus))
	}
	take := func(n int) (list string) {
		list, cpus = strings.Join(cpus[:n], ","), cpus[n:]
		return list
	}
	for i := range d.nodes {
		d.nodes[i] = take(*cores)
	}
	half := min(len(cpus)/2, 8)
	d.fleet, d.abuser = take(half), take(half)
	runtime.GOMAXPROCS(half)
	if out, err := exec.Command("taskset", "-a", "-cp", d.abuser, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return d, fmt.Errorf("taskset: %w: %s", err, out)
	}
	return d, nil
}

// procStatus is the first word of a field of a process's status, or empty if the process is gone.
func procStatus(pid int, field string) (word string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, rest, ok := strings.Cut(string(status), field+":"); ok {
		word = strings.Fields(rest)[0]
	}
	return word
}

// watchMemory kills any node that outgrows its machine, as the kernel would.
// The function that it returns ends the watch, and gives the most that any node held.
func watchMemory(ctx context.Context, cluster *local.Cluster) (stop func() (peakMiB int)) {
	ctx, cancel := context.WithCancel(ctx)
	var peak int
	var watching sync.WaitGroup
	watching.Go(func() {
		for pause(ctx, 50*time.Millisecond) {
			for i, n := range cluster.Nodes() {
				kib, _ := strconv.Atoi(procStatus(n.PID, "VmHWM"))
				if peak = max(peak, kib>>10); kib>>10 > nodeMemoryMiB {
					_ = cluster.Kill(i) // if it lives on, the next look tries again
				}
			}
		}
	})
	return func() int {
		cancel()
		watching.Wait()
		return peak
	}
}

// busyCores is how many cores the nodes use between them, while wait runs.
func busyCores(cluster *local.Cluster, wait func()) float64 {
	const ticksPerSecond = 100
	used := func() (ticks int) {
		for _, n := range cluster.Nodes() {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID)) // a dead node uses none
			if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > 12 {
				user, _ := strconv.Atoi(fields[11])
				system, _ := strconv.Atoi(fields[12])
				ticks += user + system
			}
		}
		return ticks
	}
	before, began := used(), time.Now()
	wait()
	return max(float64(used()-before), 0) / ticksPerSecond / time.Since(began).Seconds()
}

// pause reports whether the time passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
