package client

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Advance moves the snapshot to the present, if all that the transaction has read and
// changed is the same there. Otherwise it returns the conflicts, and nothing moves.
func (t *Txn) Advance() ([]workspace.Conflict, error) {
	conflicts, err := t.advance(0)
	return conflicts, failed("advance", workspace.Root, err)
}

// advance does nothing if from is set, and the snapshot has already moved on from there.
func (t *Txn) advance(from workspace.Timestamp) (conflicts []workspace.Conflict, err error) {
	err = t.revalidate(func() (*api.CheckRequest, error) {
		if from != 0 && t.draft.snapshot != from {
			return nil, nil
		}
		return &api.CheckRequest{Advancing: true}, t.checkUnsent()
	}, func(now workspace.Timestamp, found []workspace.Conflict) error {
		if conflicts = merged(found, t.draft.conflicts()); len(conflicts) > 0 {
			t.stuck = len(found) > 0 && !t.draft.disputed()
			return nil
		}
		return t.record(edit{advance: now})
	})
	return conflicts, err
}

// revalidate checks the whole draft, and calls then while the draft is still what was
// checked. Both functions run under the lock. If before gives no request, nothing is done.
//
// Other goroutines wait meanwhile. Other processes cannot be made to, so if one of them
// gets in, the check is made again.
func (t *Txn) revalidate(before func() (*api.CheckRequest, error), then func(workspace.Timestamp, []workspace.Conflict) error) (err error) {
	const tries = 10
	done := make(chan struct{})
	if err := t.locked(func() error { t.validating = done; return nil }); err != nil {
		return err
	}
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.validating = nil
		close(done)
	}()
	for range tries {
		if err = t.revalidateOnce(before, then); !errors.Is(err, errOvertaken) {
			return err
		}
	}
	return workspace.Errorf(workspace.Unavailable, "another process keeps working in the transaction; try again when it has paused")
}

func (t *Txn) revalidateOnce(before func() (*api.CheckRequest, error), then func(workspace.Timestamp, []workspace.Conflict) error) error {
	inside := func(fn func() error) error {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.synced(fn)
	}
	var check *api.CheckRequest
	var work *api.CommitRequest
	var edits int
	if err := inside(func() (err error) {
		if check, err = before(); err == nil && check != nil {
			work, err = t.request("")
		}
		edits = t.draft.edits
		return err
	}); err != nil || check == nil {
		return err
	}
	resp, err := t.ask(t.ctx, work, check)
	if err != nil {
		return err
	}
	t.keepChunks(work.Changes)
	return inside(func() error {
		if t.draft.edits != edits {
			return errOvertaken
		}
		return then(workspace.Timestamp(resp.At), api.ToConflicts(resp.Conflicts))
	})
}

// keepChunks makes staged uploads last as long as a new snapshot does. If it fails, Commit may find one missing.
func (t *Txn) keepChunks(changes []*api.Change) {
	var chunks []*api.Chunk
	for _, c := range changes {
		chunks = append(chunks, c.GetPut().GetContent().GetChunks()...)
	}
	for some := range slices.Chunk(chunks, workspace.MaxFileChunks) {
		_ = t.call(long, func(ctx context.Context, n *node) error {
			_, err := n.mews.KeepChunks(ctx, &api.KeepChunksRequest{Hashes: mapped(some, (*api.Chunk).GetHash), Seals: mapped(some, (*api.Chunk).GetSeal)})
			return err
		})
	}
}

// consult is the one way to learn anything of the snapshot. It calls ask, outside the
// lock, and then keep, under it, with the snapshot still the one that was asked about.
// So nothing that was true only of an earlier snapshot gets in after an advance.
func (t *Txn) consult(ask func(workspace.Timestamp) (outdated bool, err error), keep func() error) error {
	for followed := false; ; {
		at := t.Snapshot()
		outdated, err := ask(at)
		if (outdated || errors.Is(err, workspace.Expired)) && !followed && t.follows() {
			// Once is enough: a hot file would be outdated every time.
			if followed = true; t.tryAdvance(at) {
				continue
			}
		}
		if err != nil {
			return err
		}
		if err = t.locked(func() error {
			if t.draft.snapshot != at {
				return errOvertaken
			}
			if outdated {
				defer t.ear.suspect()
			}
			return keep()
		}); !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

func (t *Txn) follows() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.task.Follow && !t.stuck && !t.draft.disputed() && t.draft.sends == 0
}

func (t *Txn) tryAdvance(from workspace.Timestamp) bool {
	conflicts, err := t.advance(from)
	return err == nil && len(conflicts) == 0
}
