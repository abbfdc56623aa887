package ledger

import (
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/workspace"
)

// A peek has no timestamp. It must show the file as it was after the newest commit that
// was acknowledged before it, or after a later one, which the ledger may have yet to hear of.
type peek struct {
	Call
	by workspace.TxnID
	// from is the oldest snapshot that it may have shown, and has not been compared with.
	from workspace.Timestamp
}

// mostUnmatched bounds the peeks that wait for the commit that they showed. Past it, the oldest is wrong.
const mostUnmatched = 1000

// Peeking must be called before a peek is sent, and its result with the answer.
func (a *Attempt) Peeking(p workspace.Path) (answered func(Answer)) {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	from := l.acknowledged
	return func(answer Answer) {
		a.peeks = append(a.peeks, peek{Call{Op: Read, Path: p, Answer: answer}, a.id, from})
	}
}

// matchPeeks takes in some more, and gives up on all but so many of those that match no version so far.
func (l *Ledger) matchPeeks(more []peek, keep int) (f Findings) {
	l.unmatched = slices.DeleteFunc(append(l.unmatched, more...), func(p peek) bool {
		for e := range l.tree.Since(p.Path, p.from) {
			if e.Kind == p.Answer.Kind && e.Size == p.Answer.Size && sumOf(e) == p.Answer.Sum {
				return true
			}
		}
		return false
	})
	for i, p := range l.unmatched {
		l.unmatched[i].from = max(p.from, l.tree.Now())
	}
	for ; len(l.unmatched) > keep; l.unmatched = l.unmatched[1:] {
		p := l.unmatched[0]
		f.WrongAnswers++
		f.Examples = append(f.Examples, fmt.Sprintf("transaction %s: a peek at %q gave %+v, which is stale or was never there", p.by, p.Path, p.Answer))
	}
	return f
}

func sumOf(e model.Entry) uint64 {
	if e.Patched() {
		return content.Sum(e.Bytes())
	}
	return e.Sum
}
