package space

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// An outcome must be kept for weeks, even if its token is revoked, so its space can only be bounded before it is stored.
// Once outcomes take a quarter of their room, an identity may add to them only as fast as the disk can bear for that long.
// The limit follows from what is on the disk, so a restart does not lift it.

// outcomesPerWindow is how many bytes of outcome records an identity may store on this node in each window. Zero means no limit.
func (k *Keeper) outcomesPerWindow(room *peerpb.Room) float64 {
	const shareOfALowDisk = 32
	free, allowed := float64(room.Free), math.Inf(1)
	if levelOf(room) <= low {
		allowed = free / shareOfALowDisk
	}
	if k.OutcomeBytes() > room.Free/3 {
		perRetention := max(2*(free-2*float64(room.Reserve)), free/2)
		allowed = min(allowed, perRetention*k.Window().Seconds()/max(k.OutcomeRetention(), k.Window()).Seconds())
	}
	if math.IsInf(allowed, 1) {
		return 0
	}
	return max(allowed, 1)
}

// ChargeRecord records that an identity has written so many bytes of outcome records on this node.
func (k *Keeper) ChargeRecord(identity string, bytes int64) { k.outcomes.charge(identity, bytes) }

// AdmitRecord is [Keeper.Admit] for an outcome record. Each node judges for its own disk.
// Commits are refused first, so that one which is left in doubt can still be settled.
func (k *Keeper) AdmitRecord(shard *statepb.Descriptor, identity string, settling bool) error {
	for _, voter := range shard.Electors() {
		if node := statepb.NodeOf(voter); k.refusesRecord(node, identity, settling) {
			k.Limited(identity, "disk")
			return workspace.Errorf(workspace.NoSpace, "%s is ending transactions faster than the disk of node %s can keep their outcomes, which stay for %v. "+
				"Slow down, or give each agent an identity of its own; an operator can add disk space or nodes", identity, k.Name(node), k.OutcomeRetention())
		}
	}
	return nil
}

func (k *Keeper) refusesRecord(node statepb.NodeID, identity string, settling bool) bool {
	if node == k.Self() {
		return !k.Aside() && k.outcomes.refuses(identity, settling)
	}
	refuses := func(room *peerpb.Room) bool {
		names := room.GetRefusedCommits()
		if settling {
			names = room.GetRefusedQuestions()
		}
		return !room.GetAside() && slices.Contains(names, identity)
	}
	if !refuses(k.roomOn(node)) {
		return false
	}
	r := k.lookUp(node)
	if time.Since(r.tried) > 2*usualInterval { // nobody has asked for a while, and the debt may have been paid since
		r = k.await(node, r)
	}
	return refuses(r.room)
}

// A rateLimit lets each identity run one window ahead of a rate. What it stores beyond that, before the leaders hear, is paid for in full.
type rateLimit struct {
	mu        sync.Mutex
	perWindow float64 // zero while there is no limit, and then nothing is charged
	updated   time.Time
	debts     map[string]debt
}

// A debt is counted in two ways, and the lesser holds. So what was stored under a generous limit
// does not refuse a fleet's deletions when a disk fills, nor what was stored on a full disk once it has room.
type debt struct {
	bytes float64
	// bursts counts each byte as a part of the burst that was allowed at the time.
	bursts float64
}

func (l *rateLimit) burst() float64 { return max(l.perWindow, 32<<10) }

func (l *rateLimit) charge(identity string, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := l.debts[identity]; l.perWindow > 0 && bytes > 0 {
		l.debts[identity] = debt{d.bytes + float64(bytes), d.bursts + float64(bytes)/l.burst()}
	}
}

func (l *rateLimit) refuses(identity string, settling bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.over(l.debts[identity], settling)
}

func (l *rateLimit) over(d debt, settling bool) bool {
	ahead := min(d.bytes/l.burst(), d.bursts)
	return ahead > 1 || ahead > 0.5 && !settling
}

// update pays off debts for the time that has passed, and sets the limit. It returns those who may not commit, and those who may not even settle.
func (l *rateLimit) update(perWindow float64, window time.Duration, now time.Time) (commits, questions []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if perWindow == 0 || l.debts == nil {
		l.debts = map[string]debt{}
	}
	paid := l.perWindow * now.Sub(l.updated).Seconds() / window.Seconds()
	paidBursts := paid / l.burst()
	l.perWindow, l.updated = perWindow, now
	for identity, d := range l.debts {
		d = debt{max(d.bytes-paid, 0), max(d.bursts-paidBursts, 0)}
		if l.debts[identity] = d; d == (debt{}) {
			delete(l.debts, identity)
		}
		if l.over(d, false) {
			commits = append(commits, identity)
		}
		if l.over(d, true) {
			questions = append(questions, identity)
		}
	}
	slices.Sort(commits)
	slices.Sort(questions)
	return commits, questions
}
