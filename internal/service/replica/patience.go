package replica

import (
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// These times decide only who waits for whom. Whatever is done on their account
// is a conditional write to the outcome record, which is safe at any moment.
const (
	// Most commits resolve by themselves within readerPatience.
	readerPatience = 30 * time.Millisecond
	// A hot file is never without a reader, so one that was quick to push
	// would send every commit to it round again for a new stamp.
	hotFilePatience = 150 * time.Millisecond
	// After writerPatience an older commit aborts the attempt of a younger one in its way,
	// if that is itself still waiting. The younger only waits, so no two can wait on each other.
	writerPatience = 100 * time.Millisecond

	// An attempt that has not renewed its lease for this long may be aborted.
	// The first is for one that holds readers up. It doubles with each attempt
	// lost, so that even a slow coordinator gets through in the end.
	readerLease, writerLease = 150 * time.Millisecond, time.Second

	pollInterval = 20 * time.Millisecond
)

// findings is what a node knows about an attempt whose intents it has met.
type findings struct {
	attempt *statepb.Attempt
	record  *statepb.Outcome // as last seen, if ever
	// When it was first met, last asked about, and last seen to be alive.
	met, asked, renewed time.Time
	// wanted is the highest snapshot that any reader has waited with.
	wanted workspace.Timestamp
	// forgotten: the outcome is no longer kept.
	forgotten bool
}

// A move is what to do about an intent.
type move struct {
	pass    bool           // it does not matter to this claim
	resolve bool           // its attempt is over, so anyone may resolve it
	ask     *statepb.Amend // write this to the outcome record
	wait    time.Duration  // look again after this long, or sooner if there is news
}

func (f *findings) learn(record *statepb.Outcome, now time.Time) {
	before, after := f.record.Standing(f.attempt.Id), record.Standing(f.attempt.Id)
	if before.GetBeats() != after.GetBeats() || before.GetSetbacks() != after.GetSetbacks() {
		f.renewed = now
	}
	f.record, f.asked = record, now
}

func (f *findings) next(c claim, now time.Time) move {
	reader, senior := c.at != 0, c.by.SeniorTo(f.attempt)
	if at, over := f.record.Fate(f.attempt.Id); over {
		return move{pass: reader && (at == 0 || at > c.at), resolve: true, wait: 5 * pollInterval}
	}
	if f.forgotten {
		// It can no longer commit, and if it did, the shard's log has resolved it already.
		// So what the log still holds may be dropped, but a replica that lags must not guess.
		return move{resolve: true, wait: 5 * pollInterval}
	}
	standing := f.record.Standing(f.attempt.Id)
	if reader && uint64(c.at) <= standing.GetAbove() {
		return move{pass: true}
	}
	patience, lease, poll := writerPatience, writerLease, 5*pollInterval
	if reader {
		patience, lease, poll = readerPatience, readerLease, pollInterval
	}
	if reader && c.onPatch && c.by == nil {
		patience = hotFilePatience
	}
	lease <<= min(max(len(f.record.GetStandings()), 1)-1, 4)

	wound := senior && standing.GetPreparing()
	ask := &statepb.Amend{Txn: f.attempt.Txn, Attempt: f.attempt.Id}
	switch {
	case now.Sub(f.met) < patience:
		return move{wait: patience - now.Sub(f.met)}
	case reader && c.by != nil && (senior || !standing.Protected()):
		// No further than it needs, or two commits would each push the other past its stamp.
		ask.Op = &statepb.Amend_Push{Push: &statepb.Push{Above: uint64(c.at), Senior: senior}}
	case reader && !standing.Protected():
		ask.Op = &statepb.Amend_Push{Push: &statepb.Push{Above: uint64(f.wanted)}}
	case wound || now.Sub(f.renewed) >= lease:
		ask.Op = &statepb.Amend_Fence{Fence: &statepb.Fence{Beats: standing.GetBeats(), Senior: wound}}
	case now.Sub(f.asked) < poll:
		return move{wait: poll - now.Sub(f.asked)}
	}
	return move{ask: ask, wait: settleTimeout}
}
