package bench

import (
	"context"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
)

// A cpuUse is how many seconds of CPU this process and each node have used.
type cpuUse struct {
	client float64
	nodes  map[string]float64 // those that answered
}

func measureCPU(ctx context.Context, c *client.Client) cpuUse {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for these arguments
	use := cpuUse{time.Duration(self.Utime.Nano() + self.Stime.Nano()).Seconds(), map[string]float64{}}

	status, _ := c.Status(ctx) // a run is worth reporting without this figure
	for _, n := range status.GetNodes() {
		if n.Up {
			use.nodes[n.Name] = n.CpuSeconds
		}
	}
	return use
}

// since leaves out any node that was down at either time, or has plainly restarted.
func (u cpuUse) since(before cpuUse) cpuUse {
	used := cpuUse{u.client - before.client, map[string]float64{}}
	for name, now := range u.nodes {
		if then, ok := before.nodes[name]; ok && now >= then {
			used.nodes[name] = now - then
		}
	}
	return used
}

func (u cpuUse) servers() (total float64) {
	for _, seconds := range u.nodes {
		total += seconds
	}
	return total
}
