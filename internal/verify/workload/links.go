package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
)

// LinkKinds names the faults that a cluster must route around, if no other is in force.
var LinkKinds = []string{"node-link", "zone-link", "one-way-link", "firewall"}

// A LinkFault cuts the links from some nodes to others, and leaves a way round.
type LinkFault struct {
	From, To []string // node names
	How      Manner
}

// A Manner is what a LinkFault does to the packets. None is ever refused, so nobody is told.
type Manner string

// The manners.
const (
	BothWays   Manner = "is cut off from"
	OneWay     Manner = "loses all that it sends to"
	CannotDial Manner = "cannot dial" // connections that were dialled the other way still work
)

func (f LinkFault) String() string { return fmt.Sprint(f.From, " ", f.How, " ", f.To) }

// DrawLinkFault needs nodes in three zones. Half the time one end is the oracle's node, which every commit needs.
func DrawLinkFault(rng *rand.Rand, kind string, status *api.StatusResponse) LinkFault {
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), (*api.NodeStatus).GetLost)
	rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	system := status.Shards[slices.IndexFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Start == "system" })]
	if i := slices.IndexFunc(nodes, func(n *api.NodeStatus) bool { return n.Name == system.Leader }); rng.IntN(2) == 0 && i >= 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	names := func(wanted func(*api.NodeStatus) bool) (names []string) {
		for _, n := range nodes {
			if wanted(n) {
				names = append(names, n.Name)
			}
		}
		return names
	}
	near := nodes[0]
	f := LinkFault{From: []string{near.Name}, To: []string{nodes[1].Name}, How: BothWays}
	if kind == "one-way-link" {
		f.How = []Manner{OneWay, CannotDial}[rng.IntN(2)]
	}
	if kind == "firewall" {
		f.To, f.How = names(func(n *api.NodeStatus) bool { return n != near }), CannotDial
	} else if kind == "zone-link" || kind == "one-way-link" && rng.IntN(2) == 0 {
		far := nodes[slices.IndexFunc(nodes, func(n *api.NodeStatus) bool { return n.Zone != near.Zone })]
		f.From = names(func(n *api.NodeStatus) bool { return n.Zone == near.Zone })
		f.To = names(func(n *api.NodeStatus) bool { return n.Zone == far.Zone })
	}
	if rng.IntN(2) == 0 {
		f.From, f.To = f.To, f.From
	}
	return f
}

// A LinkTrial is what is demanded of a cluster while a link is cut, and while it heals.
type LinkTrial struct {
	Admin *client.Client
	// Nodes has a client of each node alone, by name, so that no client can avoid the fault.
	Nodes map[string]*client.Client
	// The link is cut for at least Lasts, and the trial goes on for at least Aftermath once it has healed.
	Lasts, Aftermath time.Duration
}

// Run calls cut, and demands that every node goes on committing, and that status names the cut links and
// no others, and no node as down. It returns the longest time that any node's client went without a commit.
func (t LinkTrial) Run(ctx context.Context, f LinkFault, cut func() (heal func())) (longest time.Duration, err error) {
	status, err := t.Admin.Status(ctx)
	if err != nil {
		return 0, err
	}
	var writers []*writer
	for _, n := range status.Nodes {
		if c := t.Nodes[n.Name]; c != nil && !n.Lost {
			writers = append(writers, &writer{node: n.Name, client: c, last: time.Now()})
		}
	}
	heal := cut()
	err = t.phase(ctx, writers, f, t.Lasts)
	if heal(); err == nil {
		err = t.phase(ctx, writers, LinkFault{}, t.Aftermath)
	}
	for _, w := range writers {
		longest = max(longest, w.longest)
	}
	return longest, err
}

// phase returns once it has lasted so long, status has told the truth about f, and every writer has committed since.
func (t LinkTrial) phase(ctx context.Context, writers []*writer, f LinkFault, lasts time.Duration) error {
	over, end := context.WithCancel(ctx)
	errs := make([]error, len(writers))
	var writing sync.WaitGroup
	for i, w := range writers {
		writing.Go(func() { errs[i] = w.write(ctx, over) })
	}
	Sleep(ctx, lasts)
	wrong := f.check(t.Admin.Status(ctx))
	for wrong != nil && Sleep(ctx, 250*time.Millisecond) {
		if err := f.check(t.Admin.Status(ctx)); ctx.Err() == nil {
			wrong = err
		}
	}
	end()
	writing.Wait()
	return errors.Join(append(errs, wrong)...)
}

// check does not ask for every link to be named, since a node in a large cluster tests only some.
func (f LinkFault) check(status *api.StatusResponse, err error) error {
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if !n.Up && !n.Lost {
			return fmt.Errorf("status calls %s down", n.Name)
		}
	}
	cuts := func(from, to string) bool { return slices.Contains(f.From, from) && slices.Contains(f.To, to) }
	for _, l := range status.CutLinks {
		if !cuts(l.From, l.To) && (f.How == CannotDial || !cuts(l.To, l.From)) {
			return fmt.Errorf("status names the link from %s to %s, which works", l.From, l.To)
		}
	}
	if len(status.CutLinks) == 0 && len(f.From) > 0 {
		return errors.New("status names no cut link")
	}
	return nil
}

// A writer commits through one node, to files at both ends of the tree, outside any recorded workload.
type writer struct {
	node    string
	client  *client.Client
	last    time.Time
	longest time.Duration
}

// write returns after the first commit that begins once over has ended.
func (w *writer) write(ctx, over context.Context) (err error) {
	for i := 0; Sleep(ctx, 100*time.Millisecond); i++ {
		final := over.Err() != nil
		err = w.client.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
			return tx.WriteFile(fmt.Sprintf("%c-links/%s", "az"[i%2], w.node), fmt.Append(nil, i), 0o644)
		})
		if err == nil {
			w.longest, w.last = max(w.longest, time.Since(w.last)), time.Now()
			if final {
				return nil
			}
		}
	}
	return fmt.Errorf("the last commit through %s was %v ago: %w", w.node, time.Since(w.last), cmp.Or(err, ctx.Err()))
}
