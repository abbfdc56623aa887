package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
	"github.com/kestrel-works/mews/internal/verify/local"
)

// With three nodes every shard is on each, so to stop one too soon stops them all. bench/restart does this with nine.
func TestARollingRestartFailsNoTask(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	binary, err := exec.LookPath("mews")
	must(err)
	ended := make(chan *os.ProcessState, 3)
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Exited: func(_ local.Node, end *os.ProcessState) { ended <- end }})
	must(err)
	defer cluster.Close()
	c, err := client.Dial(cluster.Addrs())
	must(err)
	defer c.Close()
	fleet, err := workload.Fleet(workload.Options{Agents: 4, Files: 400})
	must(err)

	load, stop := context.WithCancel(t.Context())
	defer stop()
	var report bench.Report
	landed, finished := make(chan int), make(chan error, 1)
	go func() {
		var err error
		report, err = bench.Run(load, c, bench.Options{Trace: fleet, Speedup: 300, Progress: func(p bench.Progress) {
			select {
			case landed <- p.Landed:
			default:
			}
		}})
		close(landed)
		finished <- err
	}()
	awaitSound := func() { // and until another task has landed
		t.Helper()
		if out, err := exec.Command(binary, "status", "--wait=2m", "--addr", strings.Join(cluster.Addrs(), ",")).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		before := <-landed
		for now := range landed {
			if now > before {
				break
			}
		}
	}

	status, err := c.Status(t.Context())
	must(err)
	for i := range cluster.Nodes() {
		awaitSound()
		must(cluster.Signal(i, syscall.SIGTERM))
		if end := <-ended; !end.Success() {
			t.Fatalf("a node ended with %s", end)
		}
		if i == 1 { // as a reboot would
			_ = os.Remove(fmt.Sprintf("/dev/shm/mews-%d/%s-%d", os.Getuid(), status.Cluster, i+1))
		}
		must(cluster.Restart(i))
	}
	awaitSound()
	stop()
	must(<-finished)
	if must(report.Err()); report.Errors > 0 {
		t.Errorf("%d tasks failed, the first with: %s", report.Errors, report.FirstError)
	}
	if log, _ := os.ReadFile(cluster.Nodes()[1].Log); !strings.Contains(string(log), "cannot vouch") {
		t.Errorf("the reboot went unnoticed:\n%s", log)
	}
}
