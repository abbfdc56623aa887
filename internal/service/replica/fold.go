package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A chain is folded once it has so many patches, or bytes of them, that they
// weigh a fair part of what folding would write again.
const (
	leastFolded, mostFolded = 64, 2048
	bytesPerPatch           = 1 << 10
	mostPatchBytes          = 1 << 20
	checkOneInEvery         = 16
)

// Every read of a file applies all its patches that are not folded. So they are folded in steps
// of about this weight, and while they weigh more than the most, new ones wait.
const foldStep, mostUnfolded = 8 << 20, 32 << 20

const foldsAtOnce = 8

// One commit can make any number of files due to be folded, at little cost to its sender. While this many
// are waiting for their turns, a light chain is left as it is, and looked at again with its file's next patches.
const mostFoldsDue = 1024

// weightOf is what patches add to each read of a file of some size, in bytes. A swap searches the file, which is far quicker than to send it.
func weightOf(patches *api.Patches, size uint64) int {
	const searchedPerSent, decodedVersion, decodedPatch = 512, 320, 128
	weight := patches.SizeVT()
	if patches != nil {
		weight += decodedVersion + decodedPatch*len(patches.List)
	}
	if patches.Swaps() {
		weight += len(patches.List) * int(min(size, workspace.MaxSwapFileBytes)/searchedPerSent)
	}
	return weight
}

// A backlog is the patches of one file that are not folded, for as long as this node is folding them.
type backlog struct {
	mu sync.Mutex
	// weight is of those that were last found in the shard, and those let in since. Of it, arriving is on its way to the log.
	weight, arriving int
	size             uint64 // of the file
	// payer is whoever has let in more than half of the weight, if anyone has, and lead is by how much it is ahead.
	payer string
	lead  int
	// stirred says that patches have been let in since it was weighed, and closed that nobody is folding it any more.
	stirred, closed bool
	// parked says that it is full, and that its payer could not pay for the fold. It keeps patches out until another has.
	parked  bool
	failing atomic.Bool
}

// admitPatches returns once the files that p patches have room for that. Now and then it sees if they are due to be folded.
// The caller must call done once the prepare has been applied or refused.
func (s *Server) admitPatches(ctx context.Context, r replica, p *statepb.Prepare) (done func(), err error) {
	admitted := map[*backlog]int{}
	done = func() {
		for b, weight := range admitted {
			b.mu.Lock()
			b.arriving -= weight
			b.mu.Unlock()
		}
	}
	for _, w := range p.GetWrites() {
		k, patches := keys.Key(w.GetKey()), w.GetVersion().GetPatches()
		if patches == nil {
			continue
		}
		_, folding := s.folding.Load(k)
		if !folding && len(patches.List) < leastFolded && rand.IntN(checkOneInEvery) > patches.SizeVT()*checkOneInEvery/mostPatchBytes {
			continue
		}
		for round := 0; err == nil; round++ {
			b := s.backlogOf(r, k, account.Of(ctx))
			if r.View().Holds(shard.Intent{Key: k, Attempt: p.Attempt}) { // a repeat
				break
			} else if weight, closed := b.admit(patches, account.Of(ctx)); closed {
				s.folding.CompareAndDelete(k, b)
				err = s.space.Admit(r.group.Descriptor(), account.Of(ctx)) // it may have been closed on this identity's account
				continue
			} else if weight > 0 {
				admitted[b] += weight
				break
			}
			// The intents that fill it may be waiting for ours on another shard. Settling breaks such a circle.
			var ahead shard.Obstacles
			r.View().Hiding(&ahead, k.Only(), mvcc.Latest, anyWrite)
			if err = s.settler.settle(ctx, r, ahead, claim{by: p.Attempt}); err == nil {
				err = cmp.Or(router.Pause(ctx, round), s.space.Admit(r.group.Descriptor(), account.Of(ctx)))
			}
		}
	}
	return done, err
}

// admit returns zero if there is no room.
func (b *backlog) admit(patches *api.Patches, payer string) (weight int, closed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.weight >= mostUnfolded || b.closed {
		return 0, b.closed
	}
	weight = max(weightOf(patches, b.size), 1)
	b.weight, b.arriving, b.stirred = b.weight+weight, b.arriving+weight, true
	if payer == b.payer {
		b.lead += weight
	} else if b.lead -= weight; b.lead < 0 {
		b.payer, b.lead = payer, -b.lead
	}
	return weight, false
}

// backlogOf finds k's, or adds one and sets about folding it.
func (s *Server) backlogOf(r replica, k keys.Key, payer string) *backlog {
	found, busy := s.folding.LoadOrStore(k, &backlog{payer: payer})
	b := found.(*backlog)
	if !busy || b.resume(payer) {
		go s.keepFolding(r, k, b)
	}
	return b
}

// park leaves b to the next payer. One that is not full is closed instead, and weighed again with the next patches.
func (b *backlog) park() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failing.Store(false)
	b.parked, b.closed = b.weight >= mostUnfolded, b.weight < mostUnfolded
	return b.parked
}

// resume reports whether b was parked, in which case the caller must set about folding it.
func (b *backlog) resume(payer string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.parked {
		return false
	}
	b.parked, b.payer, b.lead = false, payer, 0
	return true
}

// foldIfHeavy is for a read that has met what a former leader left. Only appends make so much, and they have been paid for.
func (s *Server) foldIfHeavy(k keys.Key, assembled *api.Content) {
	if len(assembled.GetData()) <= mostUnfolded {
		return
	}
	if r, err := s.owner(k.Only()); err == nil {
		s.backlogOf(r, k, "")
	}
}

// keepFolding goes on until too little is left or on its way to be worth it, or the file is no longer here.
// After a failure it keeps trying only if there is much, since the next patches will bring it back.
// If the payer is over its quota, it can add no patches here, and the fold is left to whoever next does.
func (s *Server) keepFolding(r replica, k keys.Key, b *backlog) {
	const failuresBeforeWarning, slowest = 10, 10
	parked := false
	defer func() {
		if !parked {
			s.folding.CompareAndDelete(k, b)
		}
	}()
	for idle, failures := 0, 0; s.enter(); idle++ {
		var folded, more bool
		err := shield.Run(s.log, func() (err error) {
			folded, more, err = s.foldBacklog(r, k, b)
			return err
		})
		current, gone := s.owner(k.Only())
		s.open.RUnlock()
		if errors.Is(err, errUnpaid) {
			parked = b.park()
			return
		}
		if gone != nil || current.machine != r.machine || b.closeIfLight(!more && err == nil, err != nil) {
			return
		}
		if folded {
			idle, failures = 0, 0
		} else if err != nil {
			if failures++; failures == failuresBeforeWarning {
				s.log.Warn("a file's appends and swaps cannot be folded; new ones will wait once there are too many", "path", k.Path(), "err", err)
			}
		}
		b.failing.Store(failures >= failuresBeforeWarning)
		for range 1 + min(failures, slowest) {
			if router.Pause(s.settler.ctx, idle+4) != nil {
				return
			}
		}
	}
}

// Folding counts the files that this node is folding, or watching until their patches land.
func (s *Server) Folding() (n int) {
	for _, found := range s.folding.Range {
		b := found.(*backlog)
		if b.mu.Lock(); !b.parked {
			n++
		}
		b.mu.Unlock()
	}
	return n
}

// PauseFolds takes every turn at folding until resume is called. It is for tests.
func (s *Server) PauseFolds() (resume func()) {
	for range foldsAtOnce {
		s.folds <- struct{}{}
	}
	return func() {
		for range foldsAtOnce {
			s.folds.release()
		}
	}
}

// FailingFolds counts the files that this node keeps failing to fold.
func (s *Server) FailingFolds() (n uint32) {
	for _, b := range s.folding.Range {
		if b.(*backlog).failing.Load() {
			n++
		}
	}
	return n
}

func (b *backlog) closeIfLight(finished, failed bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = finished && !b.stirred || failed && b.weight < mostPatchBytes
	return b.closed
}

// foldBacklog folds what is there now, if that is worth it. It reports whether to look again.
func (s *Server) foldBacklog(r replica, k keys.Key, b *backlog) (folded, more bool, err error) {
	cuts, light, more, err := s.measureBacklog(r, k, b)
	if len(cuts) == 0 {
		return false, more, err
	}
	defer s.foldsDue.Add(-1)
	if s.foldsDue.Add(1) > mostFoldsDue && light {
		return false, false, nil
	}
	for _, cut := range cuts {
		b.mu.Lock()
		payer := b.payer
		b.mu.Unlock()
		if err := s.fold(r, k, cut.at, payer); err != nil {
			return folded, more, err
		}
		b.mu.Lock()
		b.weight, folded = b.weight-cut.weight, true
		b.mu.Unlock()
	}
	return folded, more, err
}

// A cut is a version to fold, and the weight of the patches since the one before.
type cut struct {
	at     workspace.Timestamp
	weight int
}

// measureBacklog weighs b afresh, and says where to fold it, oldest first. It reports whether to look again after that.
// A light chain costs its readers little, even with the patches that are on their way.
func (s *Server) measureBacklog(r replica, k keys.Key, b *backlog) (cuts []cut, light, more bool, err error) {
	b.mu.Lock()
	coming, before := b.arriving, b.weight
	b.stirred = false
	b.mu.Unlock()
	view := r.View() // before the reader, so that a patch which lands between them is not missed
	reader, err := r.Read(k.Only(), mvcc.Latest)
	if err != nil {
		return nil, false, false, err
	}
	defer reader.Close()
	var chain chainSummary
	base, err := reader.Unfolded(k, mvcc.Latest, chain.add)
	if err != nil {
		return nil, false, false, err
	}
	size := max(chain.size, base.GetSize())
	view.Hiding(new(shard.Obstacles), k.Only(), 0, func(w *statepb.Write) bool {
		coming += weightOf(w.Version.Patches, size)
		return false
	})
	// Just below all that is on its way, there is nobody to wait for or to push.
	cuts, foldable := chain.cuts(view.Floor, view.Settled(k.Only(), mvcc.Latest))
	b.mu.Lock()
	b.weight, b.size = b.weight-before+foldable+coming, size
	b.mu.Unlock()
	if !chain.worthFolding(base.GetSize()) || foldable == 0 {
		return nil, false, coming >= mostPatchBytes, nil
	}
	return cuts, chain.weight+coming < mostPatchBytes && len(chain.versions) < mostFolded, true, nil
}

// A chainSummary is what it takes to fold a chain, without its patches, which may not fit in memory.
type chainSummary struct {
	versions       []cut // newest first
	patches, bytes int
	weight         int
	swaps          bool
	size           uint64 // the largest that the file has been
}

func (c *chainSummary) add(v mvcc.Version) {
	weight := weightOf(v.Patches, v.Size)
	c.versions, c.weight, c.size = append(c.versions, cut{v.At, weight}), c.weight+weight, max(c.size, v.Size)
	c.patches, c.bytes, c.swaps = c.patches+len(v.Patches.GetList()), c.bytes+v.Patches.SizeVT(), c.swaps || v.Patches.Swaps()
}

func (c *chainSummary) worthFolding(baseSize uint64) bool {
	rewritten := baseSize
	if !c.swaps {
		rewritten %= workspace.MaxChunkBytes
	}
	return c.patches >= min(max(leastFolded, int(rewritten/bytesPerPatch)), mostFolded) || c.bytes >= mostPatchBytes || c.weight >= foldStep
}

// cuts divides the chain into steps that end above floor, and at or below settled. A chain
// that lies wholly below the floor can be folded only along with a new patch, so it has no weight that could keep one out.
func (c *chainSummary) cuts(floor, settled workspace.Timestamp) (cuts []cut, foldable int) {
	var step cut
	for _, v := range slices.Backward(c.versions) {
		if v.at > floor {
			foldable = c.weight
		}
		if v.at > settled {
			continue
		}
		if step = (cut{v.at, step.weight + v.weight}); v.at > floor && step.weight >= foldStep {
			cuts, step = append(cuts, step), cut{}
		}
	}
	if step.at > floor {
		cuts = append(cuts, step)
	}
	return cuts, foldable
}

var errUnpaid = errors.New("whoever patched the file is over its disk quota")

// fold makes the version of k at a timestamp whole. The payer is charged on this node, which admits its next patches.
func (s *Server) fold(r replica, k keys.Key, at workspace.Timestamp, payer string) error {
	const longest = time.Minute
	if err := s.folds.take(s.settler.ctx); err != nil {
		return err
	}
	defer s.folds.release()
	if d := r.group.Descriptor(); s.space.Admit(d, payer) != nil {
		return cmp.Or(s.space.Admit(d, ""), errUnpaid) // a full disk is not the payer's doing, and the fold is tried again
	}
	ctx, cancel := context.WithTimeout(s.settler.ctx, longest)
	defer cancel()
	now, err := s.clock.Lately(ctx)
	if err != nil {
		return err
	}
	reader, err := s.read(ctx, r, reading{k.Only(), at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, k.Only(), at, anyWrite)
	}})
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := s.assembler.content(ctx, reader, k, at)
	stored := len(content.GetData())
	if err == nil {
		content, err = s.router.Spill(ctx, content, now)
	}
	if err == nil {
		_, err = s.router.Command(ctx, k.Only(), &statepb.Command{Op: &statepb.Command_Fold{Fold: &statepb.Fold{
			Key: []byte(k), At: uint64(at), Body: rand.Uint64() | 1, Content: content, Touched: uint64(now),
		}}})
	}
	if err == nil && payer != "" {
		s.space.Charge(payer, int64(stored), 0)
	}
	return err
}
