package client

import (
	"errors"
	"time"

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
		return t.record(txn.Edit{Advance: now, Renewed: time.Now()})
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
	var check, setAside *api.CheckRequest
	var work *api.CommitRequest
	var changes []Change
	var edits int
	if err := inside(func() (err error) {
		if check, err = before(); err == nil && check != nil {
			work, err = t.request("")
			edits, setAside, changes = t.draft.Edits, t.draft.SetAsideCheck(check.Advancing), t.draft.Changes()
		}
		return err
	}); err != nil || check == nil {
		return err
	}
	var now workspace.Timestamp
	var found []workspace.Conflict
	var err error
	judge, since, elsewhere := t, workspace.Timestamp(work.Snapshot), t.isElsewhere(check.Cluster)
	if elsewhere { // where no version can be compared with the snapshot
		judge, since = t.client.At(t.ctx, 0), 0
		judge.cluster = check.Cluster
	} else {
		now, found, err = t.validate(work, check, setAside)
	}
	if elsewhere || errors.Is(err, workspace.Expired) && t.journal != nil {
		var premises []txn.Premise
		if err = inside(func() error { premises = t.draft.Premises(); return nil }); err == nil {
			now, found, err = judge.compare(premises, since, workspace.Timestamp(check.Until))
		}
	}
	if err != nil {
		return err
	}
	t.keepChunks(changes)
	return inside(func() error {
		if t.draft.Edits != edits {
			return errOvertaken
		}
		return then(now, found)
	})
}

// isElsewhere reports whether a cluster is known to be another than the one that began the transaction.
func (t *Txn) isElsewhere(cluster string) bool {
	return cluster != "" && t.cluster != "" && cluster != t.cluster
}

// validate asks the cluster what has changed, of the work and of what is set aside, and up to when.
func (t *Txn) validate(work *api.CommitRequest, check, setAside *api.CheckRequest) (workspace.Timestamp, []workspace.Conflict, error) {
	resp, err := t.ask(t.ctx, work, check)
	found := api.ToConflicts(resp.GetConflicts())
	if err == nil && setAside != nil {
		var more *api.CheckResponse
		more, err = t.ask(t.ctx, &api.CommitRequest{Snapshot: setAside.Snapshot, Reads: setAside.Reads, Changes: setAside.Changes},
			&api.CheckRequest{Until: resp.At, Advancing: true})
		found = append(found, txn.SetAsideConflicts(api.ToConflicts(more.GetConflicts()))...)
	}
	return workspace.Timestamp(resp.GetAt()), found, err
}

// consult is the one way to learn anything of the snapshot. It calls ask, outside the
// lock, and then keep, under it, with the snapshot still the one that was asked about.
// So nothing that was true only of an earlier snapshot gets in after an advance.
func (t *Txn) consult(ask func(workspace.Timestamp) (outdated bool, err error), keep func() error) error {
	for followed, outlived := false, false; ; {
		at := t.Snapshot()
		if t.pinned != 0 && t.pinned != at { // nothing is kept of an answer from the past
			if _, err := ask(t.pinned); !errors.Is(err, workspace.Expired) {
				return err
			}
		}
		outdated, err := ask(at)
		if errors.Is(err, workspace.Expired) && !outlived {
			if outlived = true; t.outlive(at) {
				continue
			}
		} else if outdated && !followed && t.follows() {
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
