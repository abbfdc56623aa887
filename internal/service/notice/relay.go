package notice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A commit would rather go on without the hub than wait longer than this for it.
	hubPatience = 250 * time.Millisecond
	// The hub is asked about so many of a commit's paths at a time, and told of no more than so many conflicts.
	mostYielded, mostReported = 5000, 100
	mostUnsent                = 1 << 20 // topics
)

// A Relay is one node's way to the hub. While it has anything to say or anyone
// listening, it calls a few times a second. Otherwise it is silent.
type Relay struct {
	// Key must be set before the first call, and be the same on every node.
	Key Key
	// Patience is how long a commit waits for the hub. It may be changed before the first call.
	Patience time.Duration

	ctx    context.Context
	router *router.Router

	mu       sync.Mutex
	calling  bool
	unsent   []*peerpb.Landing
	topics   int // in unsent
	releases []*peerpb.Hold
	audience audience
	// hasty is the listeners with new reservations, which protect nothing until the hub has them.
	hasty map[*listener]bool
	haste chan struct{}
}

// NewRelay returns a relay that works until ctx ends.
func NewRelay(ctx context.Context, r *router.Router) *Relay {
	return &Relay{
		ctx: ctx, router: r, audience: audience{listeners: map[*listener]bool{}, shares: map[string]*usage{}, effort: map[string]int{}},
		hasty: map[*listener]bool{}, haste: make(chan struct{}, 1), Patience: hubPatience,
	}
}

// Announce passes on that a commit has landed. The age is that of its task, or zero if this was the task's first transaction.
func (r *Relay) Announce(at, age workspace.Timestamp, edits []Edit) {
	touched := r.Key.touched(edits)
	landing := &peerpb.Landing{At: uint64(at), Age: uint64(age), Topics: touched, Patches: map[topic]*api.Patches{}}
	for _, e := range edits {
		if e.Patches != nil && e.Patches.SizeVT() <= mostPatchBytes && len(landing.Patches) < 16 {
			landing.Patches[r.Key.topic(entry, e.Path)] = e.Patches
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(touched) > 0 && r.topics < mostUnsent {
		r.unsent, r.topics = append(r.unsent, landing), r.topics+len(touched)
		r.keepCalling()
	}
}

// A Commit is one that is about to land.
type Commit struct {
	Txn workspace.TxnID
	// Age is when its task began, and Now is the present, both in cluster time.
	Age, Now workspace.Timestamp
	Edits    []Edit
	// Alters returns those of some searches whose results it would change.
	Alters func([]*peerpb.HeldSearch) []*peerpb.HeldSearch
}

// Yield returns an error of the kind Reserved if a commit should wait for an older task.
func (r *Relay) Yield(ctx context.Context, c Commit) error {
	asked := false
	ask := func(y *peerpb.Yield) *peerpb.Response {
		y.Txn, y.Age, y.Now, y.Identity, y.Continues, asked = c.Txn[:], uint64(c.Age), uint64(c.Now), account.Of(ctx), asked, true
		return r.ask(ctx, r.Patience, &peerpb.Request{Op: &peerpb.Request_Yield{Yield: y}})
	}
	var searches []*peerpb.HeldSearch
	for some := range slices.Chunk(c.Edits, mostYielded) {
		y := new(peerpb.Yield)
		for _, e := range some {
			if e.Renames {
				y.Renamed = append(y.Renamed, []byte(e.Path))
			} else {
				y.Edited = append(y.Edited, []byte(e.Path))
			}
		}
		response := ask(y)
		if response == nil || response.Holder != nil {
			return reservedError(response)
		}
		for _, s := range response.Searches {
			if len(searches) < mostSearches && !slices.ContainsFunc(searches, func(known *peerpb.HeldSearch) bool { return known.Topic == s.Topic }) {
				searches = append(searches, s)
			}
		}
	}
	if len(searches) > 0 {
		if altered := c.Alters(searches); len(altered) > 0 {
			return reservedError(ask(&peerpb.Yield{Alters: altered}))
		}
	}
	return nil
}

// reservedError is nil unless the hub has named a holder.
func reservedError(response *peerpb.Response) error {
	if response.GetHolder() == nil {
		return nil
	}
	whose := response.HolderIdentity
	if response.HolderAuthor != "" {
		whose += fmt.Sprintf(" (%q)", response.HolderAuthor)
	}
	return workspace.Errorf(workspace.Reserved, "it is reserved by %s, an older task of %s; commit again once that has ended, or ask an admin to run: mews release %[1]s",
		statepb.TxnID(response.Holder), whose).At(workspace.Path(response.Held))
}

// Report says what doomed a transaction, and adds the hub's advice to the conflicts.
func (r *Relay) Report(ctx context.Context, txn workspace.TxnID, age workspace.Timestamp, open time.Duration,
	conflicts []workspace.Conflict, blameCrawls func([]workspace.Conflict) map[uint32]*api.Crawl,
) {
	reported := conflicts[:min(len(conflicts), mostReported)]
	response := r.ask(ctx, r.Patience, &peerpb.Request{Op: &peerpb.Request_Loss{Loss: &peerpb.Loss{
		Txn: txn[:], Age: uint64(age), OpenMs: uint64(max(open.Milliseconds(), 0)), Conflicts: api.FromConflicts(reported), Crawls: blameCrawls(reported),
	}}})
	for i, advised := range response.GetConflicts() {
		reported[i].Advice = advised.Advice
	}
}

// ask returns nil if the hub does not answer.
func (r *Relay) ask(ctx context.Context, patience time.Duration, request *peerpb.Request) *peerpb.Response {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, _ := r.router.Send(ctx, keys.Hub, request)
	return response
}

// keepCalling needs the lock.
func (r *Relay) keepCalling() {
	if !r.calling {
		r.calling = true
		go r.call()
	}
}

func (r *Relay) call() {
	// However many nodes there are, the hub takes at most 2,000 of these calls a second.
	pause := max(100*time.Millisecond, time.Duration(len(r.router.Directory.Members()))*time.Second/2000)
	for e := r.nextExchange(); e != nil; e = r.nextExchange() {
		b := r.ask(r.ctx, time.Second, &peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: e}}).GetBulletin()
		r.mu.Lock()
		if b == nil && r.topics < mostUnsent {
			r.unsent = append(e.Landings, r.unsent...)
			r.retell(e.Holds)
			for _, l := range e.Landings {
				r.topics += len(l.Topics)
			}
		} else if b != nil && e.Cursor != nil {
			r.audience.hear(b, time.Now())
		}
		r.mu.Unlock()
		if !r.rest(pause) {
			return
		}
	}
}

// hurry needs the lock.
func (r *Relay) hurry(l *listener) {
	r.hasty[l] = true
	select {
	case r.haste <- struct{}{}:
	default:
	}
}

// rest lasts until the next exchange, and meanwhile passes on new reservations, at most
// mostHurried times. If a call fails, the next renewal shows that. It returns false if the relay has ended.
func (r *Relay) rest(pause time.Duration) bool {
	const mostHurried = 20
	for over := time.After(pause); ; time.Sleep(pause / mostHurried) {
		select {
		case <-over:
			return true
		case <-r.ctx.Done():
			return false
		case <-r.haste:
		}
		e := new(peerpb.Exchange)
		r.mu.Lock()
		for l := range r.hasty {
			e.Holds = append(e.Holds, l.renew(time.Now()))
		}
		clear(r.hasty)
		r.mu.Unlock()
		r.ask(r.ctx, r.Patience, &peerpb.Request{Op: &peerpb.Request_Exchange{Exchange: e}})
	}
}

// nextExchange is nil if there is no reason to call.
func (r *Relay) nextExchange() *peerpb.Exchange {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &peerpb.Exchange{Landings: r.unsent, Holds: r.releases}
	r.unsent, r.topics, r.releases = nil, 0, nil
	r.audience.speak(e, time.Now())
	if r.calling = len(e.Landings)+len(e.Holds) > 0 || e.Cursor != nil; !r.calling {
		return nil
	}
	return e
}
