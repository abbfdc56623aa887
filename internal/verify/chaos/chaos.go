// Package chaos breaks a cluster of real processes under load, and checks that it
// kept its promises. It needs no root: signals do what they can, and the rest is
// done by a disk, network and clock that surround the production node (world.go).
//
// A run is a series of rounds, so that memory stays bounded however long it is:
//
//	round   the recorded workload, in a directory of its own        round.go
//	  bout    one to three faults that overlap, then none           bout.go, faults.go, damage.go, turnover.go
//	          a demand for progress                                 demand.go
//	  bout    ...
//	  an old copy, put back after moves and beside a laggard         oldcopy.go
//	  a demand for full replication
//	  link faults, one at a time, each with a demand for progress   links.go
//	  damage to two stores, or the loss of a file                   stores.go
//	  a demand for collection, the final read, the checker
//	  the trees of all earlier rounds must be as they were
//
// A seed fixes the order of the faults, their victims and their lengths. It cannot
// fix how processes are scheduled, so a failure keeps its evidence instead.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/workload"
	"github.com/kestrel-works/mews/workspace"
)

// Options describe a run.
type Options struct {
	Binary string // of mews; by default, this program
	Nodes  int
	// Addrs, if set, names a cluster that exists already. The run then injects
	// nothing, and waits out whatever somebody else does to that cluster.
	Addrs []string
	// Token is an admin's, if that cluster is secured. Secure is for a cluster of the run's own.
	Token  string
	Secure bool
	// Duration is the time under load. Checking comes on top, and so do link faults if there are others.
	Duration time.Duration
	Seed     uint64
	// Leisure, if above one, lightens the load by about that factor.
	Leisure int
	// Faults are the kinds to inject; by default, all that the cluster can survive.
	Faults []string
	// Dir must be empty. It gets the nodes' data and logs, the record, and faults.log.
	Dir      string
	Progress io.Writer
}

// A Report says what a run did and found.
type Report struct {
	Seed         uint64         `json:"seed"`
	Rounds       int            `json:"rounds"`
	Calls        int            `json:"calls"`
	Commits      int            `json:"commits"`
	Aborts       int            `json:"aborts"`
	Faults       int            `json:"faults"`
	FaultsByKind map[string]int `json:"faults_by_kind"`
	workload.Reshaping
	// Expired and Forgotten count the refusals for age, which show that collection was under way.
	Expired   int `json:"expired"`
	Forgotten int `json:"forgotten"`
	// Remedies counts the appends, swaps, retries and so on that were checked.
	Remedies history.Remedies `json:"remedies"`
	// LinkGapSeconds is the longest that a client went without a commit while a link fault was in force, or healed.
	LinkGapSeconds float64 `json:"link_gap_seconds"`
	// Violations counts broken promises, deaths that no fault explains, and stalls.
	Violations   int      `json:"violations"`
	Explanations []string `json:"explanations,omitempty"`
}

// A run is the state of one call of Run.
type run struct {
	Options
	*cluster // nil if the nodes are somebody else's
	damage
	log io.Writer

	admin  *client.Client            // which no fault touches
	agents *client.Client            // to any node
	probes map[string]*client.Client // to one node each

	dice        *rand.Rand
	kinds, deck []fault
	linkKinds   []string
	damageKinds []string
	bouts       int
	steps       atomic.Uint64 // crashes ordered so far

	terms history.Terms
	top   string
	root  workspace.Path            // of this round
	past  map[workspace.Path]string // the fingerprint of each round's tree

	counting sync.Mutex // guards the report during a bout, and the log
	report   Report
}

// Run stops at the first violation. An error means that it could not do its own job.
func Run(ctx context.Context, opts Options) (*Report, error) {
	r := &run{
		Options: opts, dice: rand.New(rand.NewPCG(opts.Seed, 0)), probes: map[string]*client.Client{},
		top: fmt.Sprintf("chaos-%08x", rand.Uint32()), past: map[workspace.Path]string{},
		report: Report{Seed: opts.Seed, FaultsByKind: map[string]int{}, Remedies: history.Remedies{}},
	}
	if err := r.chooseFaults(); err != nil {
		return nil, err
	}
	log, err := createLog(opts.Dir)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	r.log = io.MultiWriter(log, opts.Progress)

	ctx, fail := context.WithCancelCause(ctx)
	fail(r.execute(ctx, fail)) // the first cause stands
	if v, ok := errors.AsType[violation](context.Cause(ctx)); ok {
		r.report.Violations++
		r.report.Explanations = append(r.report.Explanations, v.Error())
	} else if err := context.Cause(ctx); !errors.Is(err, errDone) {
		return nil, err
	}
	fmt.Fprintln(log, strings.Join(r.report.Explanations, "\n\n"))
	return &r.report, nil
}

// hasty makes a cluster collect all the time, and start repairs in the course of ordinary faults.
// One node is founded as single, or it would wait for an operator after each reboot.
func hasty(nodes int) *api.Settings {
	return &api.Settings{RetentionMs: 8_000, OutcomeRetentionMs: 35_000, RepairAfterMs: 3_000, Single: nodes == 1}
}

var errDone = errors.New("done")

func (r *run) execute(ctx context.Context, fail func(error)) (err error) {
	addrs, longest := r.Addrs, r.Duration // a gap in the load might hide somebody else's fault
	if len(addrs) == 0 {
		if r.cluster, err = startCluster(ctx, local.Options{Binary: r.Binary, Dir: r.Dir, Nodes: r.Nodes, Settings: hasty(r.Nodes), Secure: r.Secure}, fail); err != nil {
			return err
		}
		defer r.close()
		addrs, longest, r.Token = r.cluster.Addrs(), roundLength, r.cluster.Token()
	}
	defer r.hangUp()
	if err := r.connect(ctx, addrs); err != nil {
		return err
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() { r.report.Watch(ctx, r.admin) })
	for left := r.Duration; left > 0; left -= longest {
		if err := r.round(ctx, min(left, longest)); err != nil {
			return err
		}
		if r.report.Violations > 0 {
			break
		}
		if err := r.checkPast(ctx); err != nil {
			return err
		}
		if r.cluster != nil {
			if err := r.checkLogs(); err != nil {
				return err
			}
		}
	}
	return errDone
}

func (r *run) chooseFaults() error {
	for _, name := range r.Faults {
		if !slices.Contains(FaultNames(), name) {
			return fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ", "))
		}
	}
	r.kinds = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return len(r.Faults) > 0 && !slices.Contains(r.Faults, f.name) || f.destroys && r.Nodes < 3
	})
	r.linkKinds = slices.DeleteFunc(slices.Clone(workload.LinkKinds), func(name string) bool {
		return len(r.Faults) > 0 && !slices.Contains(r.Faults, name) || r.Nodes < 3
	})
	r.damageKinds = slices.DeleteFunc(slices.Clone(workload.DamageKinds), func(name string) bool {
		return len(r.Faults) > 0 && !slices.Contains(r.Faults, name) || r.Nodes < 3
	})
	if len(r.kinds)+len(r.linkKinds)+len(r.damageKinds) == 0 && !r.putsBackOldCopies() {
		return errors.New("it takes three nodes to survive the loss of a disk or a link")
	}
	return nil
}

func createLog(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a run destroys what it finds; choose another directory", dir)
	}
	return os.Create(filepath.Join(dir, "faults.log"))
}

// logf stamps lines as the nodes do, so that the logs can be read side by side.
func (r *run) logf(format string, args ...any) {
	r.counting.Lock()
	defer r.counting.Unlock()
	fmt.Fprintf(r.log, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (r *run) connect(ctx context.Context, addrs []string) (err error) {
	opts := []client.Option{client.WithToken(r.Token)}
	if r.cluster != nil {
		opts = append(opts, client.WithDialer(r.clientNetwork().dial))
	}
	if r.admin, err = client.Dial(addrs, client.WithToken(r.Token), client.WithAuthor(workload.LongestAuthor)); err != nil {
		return err
	}
	if r.agents, err = client.Dial(addrs, opts...); err != nil {
		return err
	}
	status, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	r.terms = workload.TermsOf(status.Settings)
	for _, n := range status.Nodes {
		if n.Lost {
			continue
		}
		probe, err := client.Dial([]string{n.Addr}, opts...)
		if err != nil {
			return err
		}
		r.probes[n.Name] = probe
	}
	return nil
}

func (r *run) hangUp() {
	for _, c := range append(slices.Collect(maps.Values(r.probes)), r.admin, r.agents) {
		if c != nil {
			c.Close()
		}
	}
}
