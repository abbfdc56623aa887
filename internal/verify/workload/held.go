package workload

import (
	"context"
	"fmt"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// A Held transaction is one that a test keeps open across a fault. Nobody else
// touches its files, so it has no excuse for not landing.
type Held struct {
	session *session
	files   []workspace.Path // one in each area
}

// Hold commits a few files, and opens a transaction that has read and rewritten
// half of them. ctx governs that transaction until it lands.
func (w *Workload) Hold(ctx context.Context) (*Held, error) {
	a := w.newAgent("")
	s := a.begin(ctx)
	if s.err != nil {
		return nil, s.err
	}
	h := new(Held)
	for i := range areas {
		h.files = append(h.files, area(w.config.Root, i).Join("held/"+s.tx.ID().String()+"/f"))
		s.write(h.files[i], heldSize(i))
	}
	if err := s.land(); err != nil {
		return nil, err
	}
	h.session = a.begin(ctx)
	h.rewrite(0, areas/2)
	if err := h.session.err; err != nil {
		h.session.end()
		return nil, err
	}
	return h, nil
}

// Land reads and rewrites the other files, which no client can have cached, and commits.
func (h *Held) Land() error {
	h.rewrite(areas/2, areas)
	h.session.walk(history.Walk, h.files[0].Parent())
	return h.session.land()
}

func (h *Held) rewrite(from, to int) {
	for i := from; i < to; i++ {
		h.session.read(h.files[i])
		h.session.write(h.files[i], heldSize(i))
	}
}

// heldSize puts a chunked file in each half.
func heldSize(i int) int {
	if i%(areas/2) == 0 {
		return workspace.MaxInlineBytes + 1
	}
	return 0
}

// land commits and ends a transaction that nothing should conflict with.
func (s *session) land() error {
	defer s.end()
	if s.commit() || s.err != nil {
		return s.err
	}
	return fmt.Errorf("transaction %s was aborted for a conflict, though its files are its own", s.tx.ID())
}
