package client

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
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
		if from != 0 && t.draft.Snapshot != from {
			return nil, nil
		}
		return &api.CheckRequest{Advancing: true}, t.checkUnsent()
	}, func(now workspace.Timestamp, found []workspace.Conflict) error {
		if conflicts = txn.Merge(found, t.draft.Conflicts()); len(conflicts) > 0 {
			t.stuck = len(found) > 0 && !t.draft.InConflict()
			return nil
		}
		return t.record(txn.Edit{Advance: now})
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
	if err := t.inStep(func() error { t.validating = done; return nil }); err != nil {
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
	var setAside *api.CheckRequest
	var changes []Change
	var edits int
	if err := inside(func() (err error) {
		if check, err = before(); err == nil && check != nil {
			work, err = t.request("")
		}
		edits, setAside, changes = t.draft.Edits, t.draft.SetAsideCheck(), t.draft.Changes()
		return err
	}); err != nil || check == nil {
		return err
	}
	resp, err := t.ask(t.ctx, work, check)
	if err != nil {
		return err
	}
	found := api.ToConflicts(resp.Conflicts)
	if setAside != nil && !check.Advancing {
		more, err := t.ask(t.ctx, &api.CommitRequest{Snapshot: setAside.Snapshot, Reads: setAside.Reads, Changes: setAside.Changes},
			&api.CheckRequest{Until: resp.At, Advancing: true})
		if err != nil {
			return err
		}
		found = append(found, txn.SetAsideConflicts(api.ToConflicts(more.Conflicts))...)
	}
	t.keepChunks(changes)
	return inside(func() error {
		if t.draft.Edits != edits {
			return errOvertaken
		}
		return then(workspace.Timestamp(resp.At), found)
	})
}

// keepChunks makes staged uploads last as long as a new snapshot does. If it fails, Commit may find one missing.
func (t *Txn) keepChunks(changes []Change) {
	var chunks []*api.Chunk
	for _, c := range changes {
		chunks = append(chunks, c.Content.GetChunks()...)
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
			if t.draft.Snapshot != at {
				return errOvertaken
			}
			if outdated && !t.unrelied {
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
	return t.draft.Task.Follow && !t.unrelied && !t.stuck && !t.draft.InConflict() && t.draft.Sends == 0
}

func (t *Txn) tryAdvance(from workspace.Timestamp) bool {
	conflicts, err := t.advance(from)
	return err == nil && len(conflicts) == 0
}
