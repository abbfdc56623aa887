package chaos

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

func TestShortRun(t *testing.T) {
	t.Parallel()
	report, err := Run(t.Context(), Options{Binary: binary, Nodes: 4, Duration: 30 * time.Second, Seed: 1, Dir: evidenceDir(t), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if report.Violations > 0 {
		t.Fatal(strings.Join(report.Explanations, "\n\n"))
	}
	if min(report.Commits, report.Faults, report.Splits, report.Moves, report.Expired, report.Forgotten) == 0 {
		t.Errorf("the run proves nothing: %+v", report)
	}
	for _, remedy := range []string{"append", "swap", "peek", "moved", "retry", "given", "watch", "grep", "glob"} {
		if report.Remedies[remedy] == 0 {
			t.Errorf("the run proves nothing about %q: %v", remedy, report.Remedies)
		}
	}
}

func TestMembersLeaveAndJoinUnderLoad(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"drain", "destroy", "lost"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), Options{Binary: binary, Nodes: 4, Duration: 5 * time.Second, Seed: 1, Faults: []string{fault}, Dir: evidenceDir(t), Progress: t.Output()})
			if err != nil {
				t.Fatal(err)
			}
			if report.Violations > 0 || report.Faults == 0 {
				t.Errorf("got %+v, want the fault, and no violation", report)
			}
		})
	}
}

func TestASecuredClusterRoutesAroundCutLinks(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	c, err := startCluster(ctx, local.Options{Binary: binary, Dir: evidenceDir(t), Nodes: 3, Secure: true}, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	r := &run{Options: Options{Token: c.Token()}, cluster: c, probes: map[string]*client.Client{}}
	defer r.hangUp()
	if err := r.connect(ctx, c.Addrs()); err != nil {
		t.Fatal(err)
	}
	for _, f := range []workload.LinkFault{
		{From: []string{"n1"}, To: []string{"n2"}, How: workload.BothWays},         // a tunnel
		{From: []string{"n1", "n2"}, To: []string{"n3"}, How: workload.CannotDial}, // reverse connections
	} {
		trial := workload.LinkTrial{Admin: r.admin, Nodes: r.probes}
		if _, err := trial.Run(ctx, f, func() func() { return c.impose(c.orderFor(f)) }); err != nil {
			t.Fatalf("when %v: %v", f, err)
		}
	}
}

// The other two have rebooted, so there is no majority until the first is declared lost.
func TestANodeOfASecuredClusterIsDeclaredLostWithoutAMajority(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := startCluster(ctx, local.Options{Binary: binary, Dir: evidenceDir(t), Nodes: 3, Secure: true}, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	c.down(c.members[0])
	up := c.down(c.members[1:]...)
	for _, m := range c.members {
		c.forget(m)
	}
	up()
	r := &run{cluster: c}
	for err = r.declareLost(ctx, c.members[0]); err != nil && workload.Sleep(ctx, pollInterval); {
		t.Log(err)
		err = r.declareLost(ctx, c.members[0])
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRunAgainstAClusterThatSomebodyElseBreaks(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	// The run's first line of progress shows that the load is on.
	var struck atomic.Bool
	saboteur := writerFunc(func() {
		if !struck.Swap(true) {
			s.down(s.members...)()
		}
	})
	report, err := Run(s.ctx, Options{Addrs: s.Addrs(), Duration: 8 * time.Second, Dir: evidenceDir(t), Progress: saboteur})
	s.ok(err)
	if !struck.Load() {
		t.Error("nobody broke the cluster")
	}
	if report.Violations > 0 || report.Commits == 0 || report.Faults > 0 {
		t.Errorf("got %+v, want commits, and no faults or violations", report)
	}
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) { f(); return len(p), nil }

func TestADeathThatNobodyOrderedIsAViolation(t *testing.T) {
	t.Parallel()
	ctx, fail := context.WithCancelCause(t.Context())
	c, err := startCluster(ctx, local.Options{Binary: binary, Dir: t.TempDir(), Nodes: 1}, fail)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	c.must(c.Signal(0, syscall.SIGABRT))
	workload.Sleep(ctx, patience)
	if _, ok := errors.AsType[violation](context.Cause(ctx)); !ok {
		t.Errorf("got %v, want a violation", context.Cause(ctx))
	}
}

func TestAPartitionIsSilentAndDeliversLate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var mute atomic.Bool
	wires := network{link: func(string) link { return link{Mute: mute.Load()} }, renew: func() {}}
	near, err := wires.dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	mute.Store(true)
	_, _ = far.Write([]byte("!"))
	if _, err := near.Read(make([]byte, 1)); err != nil {
		t.Errorf("the open direction: %v", err)
	}
	_, _ = near.Write([]byte("late"))
	near.Close()
	_ = far.SetReadDeadline(time.Now().Add(10 * pollInterval))
	if got, err := io.ReadAll(far); len(got) > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("across the partition came %q, %v", got, err)
	}
	mute.Store(false)
	_ = far.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(far); string(got) != "late" || err != nil {
		t.Errorf("after it healed came %q, %v", got, err)
	}
}
