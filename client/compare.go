package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// compare takes the place of a check for a kept transaction whose snapshot has expired: see [txn.Premise].
// It returns the conflicts at a snapshot, which with zero is the present.
func (t *Txn) compare(premises []txn.Premise, since, until workspace.Timestamp) (workspace.Timestamp, []workspace.Conflict, error) {
	if until == 0 {
		now, err := t.client.begin(t.ctx, txn.Task{})
		if err != nil {
			return 0, nil, err
		}
		until = now.Snapshot()
	}
	pr := &probe{tx: t, at: until}
	var found []workspace.Conflict
	var mu sync.Mutex
	err := pr.fetchEntries(mapped(premises, func(p txn.Premise) txn.Subject { return p.Subject }))
	if err == nil {
		err = inParallel(premises, func(p txn.Premise) error {
			conflicts, err := pr.judge(p, since)
			mu.Lock()
			defer mu.Unlock()
			found = append(found, conflicts...)
			return err
		})
	}
	return until, txn.Merge(found), err
}

// describes reports whether reads say what they hold. Only a transaction that is kept pays for that.
func (t *Txn) describes() bool { return t.journal != nil && !t.unrelied }

// describe records what some subjects hold, such as the reads that a retry found changed. It has to be done while
// the snapshot lasts. If it fails, a comparison takes them for conflicts, so nobody else need hear of that.
func (t *Txn) describe(which func() []txn.Subject) error {
	var subjects []txn.Subject
	pr := &probe{tx: t}
	if t.journal == nil {
		return nil
	} else if err := t.locked(func() error { subjects, pr.at = which(), t.draft.Snapshot; return nil }); err != nil {
		return err
	} else if err := pr.fetchEntries(subjects); err != nil {
		return err
	}
	return inParallel(subjects, func(subject txn.Subject) error {
		seen, err := pr.see(subject)
		if err != nil {
			return err
		}
		return t.locked(func() error {
			if t.draft.Snapshot != pr.at {
				return nil
			}
			return t.record(t.draft.Describe(subject, seen))
		})
	})
}

// A probe looks at many subjects in one snapshot, and records nothing.
type probe struct {
	tx *Txn
	at workspace.Timestamp

	mu      sync.Mutex
	entries map[workspace.Path]*api.Entry // complete once fetchEntries has returned
}

// fetchEntries lists a directory in which many entries are wanted, and asks for the others one by one.
func (pr *probe) fetchEntries(subjects []txn.Subject) error {
	const worthAPage = 8
	wanted := map[workspace.Path]map[workspace.Path]bool{}
	for _, subject := range subjects {
		if dir := subject.Path.Parent(); subject.How == api.Observation_READ {
			if wanted[dir] == nil {
				wanted[dir] = map[workspace.Path]bool{}
			}
			wanted[dir][subject.Path] = true
		}
	}
	pr.entries = map[workspace.Path]*api.Entry{}
	return inParallel(slices.Collect(maps.Keys(wanted)), func(dir workspace.Path) error {
		left := wanted[dir]
		// A token may be allowed to read an entry of a directory that it may not list, so a failure decides nothing.
		for after := []byte(nil); len(left) >= worthAPage; {
			page, err := pr.tx.page(dir, listing{detail: api.ListRequest_ENTRIES}, pr.at, after)
			for _, it := range page.GetItems() {
				if p := decodePath(it.Path); left[p] {
					pr.note(p, it.Entry)
					delete(left, p)
				}
			}
			if after = page.GetNext(); err != nil {
				break
			} else if len(after) == 0 {
				clear(left) // they are absent
			}
		}
		for p := range left {
			resp, err := pr.tx.fetch(&api.ReadRequest{Snapshot: uint64(pr.at), Path: api.Escape(p), StatOnly: true})
			if err != nil {
				return err
			}
			pr.note(p, resp.Entry)
		}
		return nil
	})
}

func (pr *probe) note(p workspace.Path, e *api.Entry) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.entries[p] = e
}

func (pr *probe) see(subject txn.Subject) (txn.Seen, error) {
	if subject.How == api.Observation_READ {
		return txn.SeenOf(pr.entries[subject.Path]), nil
	}
	var digest txn.Digest
	err := pr.tx.results(subject, pr.at, func(kind api.Kind, page []*api.Match) error { digest.Add(kind, page); return nil })
	return digest.Seen(), err
}

func (pr *probe) judge(p txn.Premise, since workspace.Timestamp) ([]workspace.Conflict, error) {
	if p.OfTree() {
		return pr.judgeTree(p, since)
	}
	now, err := pr.see(p.Subject)
	var entry *api.Entry
	if p.How == api.Observation_READ {
		entry = pr.entries[p.Path]
	}
	effect := p.Effect(now, workspace.Timestamp(entry.GetVersion()), since)
	if p.Swaps != nil && effect != "" {
		effect, err = pr.trySwaps(p, now.Kind)
	}
	if err != nil || effect == "" {
		return nil, err
	}
	c := p.Conflict(p.Path, effect, since)
	if effect == workspace.Modified { // the last to write it surely changed it. Who created or deleted something is not known.
		c.By, _ = workspace.ParseTxnID(entry.GetTxn())
	}
	return []workspace.Conflict{c}, nil
}

// trySwaps is for a file that may have changed. That matters only if the swaps no longer apply.
func (pr *probe) trySwaps(p txn.Premise, kind workspace.Kind) (workspace.Effect, error) {
	if kind != workspace.File {
		return workspace.Unverified, nil // nothing says that the file was there before
	} else if _, refusal, err := pr.tx.patchedAt(p.Path, p.Swaps, pr.at); refusal == nil {
		return "", err
	}
	return workspace.Changed, nil
}

// judgeTree names what has been written under a directory, and the directory itself if the names there differ.
func (pr *probe) judgeTree(p txn.Premise, since workspace.Timestamp) (found []workspace.Conflict, _ error) {
	now, err := pr.see(p.Subject)
	if err != nil || now.Kind != workspace.Dir { // which breaks the premise of its entry
		return nil, err
	} else if effect := p.Effect(now, 0, since); effect != "" {
		found = append(found, p.Conflict(p.Path, effect, since))
	}
	for after, more := []byte(nil), true; more; more = len(after) > 0 {
		page, err := pr.tx.page(p.Path, listing{recursive: true, detail: api.ListRequest_ENTRIES, writtenAfter: since}, pr.at, after)
		if err != nil {
			return nil, err
		}
		for _, it := range page.Items {
			found = append(found, p.Conflict(decodePath(it.Path), workspace.Changed, since))
		}
		after = page.Next
	}
	return found, nil
}

// results calls fn with each page of a listing, a walk or a search of a snapshot. It records nothing.
func (t *Txn) results(s txn.Subject, at workspace.Timestamp, fn func(api.Kind, []*api.Match) error) error {
	if s.Patches != "" {
		matches, refusal, err := t.searchPatched(s.Path, s.Encode().Patches, s.Query, at)
		if kind := workspace.KindOf(err); kind == workspace.Invalid || kind == workspace.TooLarge {
			refusal = err // what is there now cannot be patched
		} else if err != nil {
			return err
		}
		return fn(api.Kind_FILE, patchedResult(matches, refusal))
	}
	for after, more := []byte(nil), true; more; more = len(after) > 0 {
		var err error
		if s.How == api.Observation_SEARCH {
			var page *api.SearchResponse
			if page, err = t.searchPage(s.Path, s.Query, at, after); err == nil {
				after, err = page.Next, fn(page.Kind, slices.Concat(page.Matches, page.PassedOver))
			}
		} else {
			var page *api.ListResponse
			if page, err = t.page(s.Path, listing{recursive: s.How == api.Observation_WALK}, at, after); err == nil {
				after, err = page.Next, fn(page.Kind, txn.Names(page))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// patchedResult makes it part of a search's result that the patches do not apply.
func patchedResult(matches []*api.Match, refusal error) []*api.Match {
	if refusal != nil {
		return []*api.Match{{PassedOver: refusal.Error()}}
	}
	return matches
}

// Result calls fn with all that a snapshot has for the listing, the walk or the search that a conflict is over. If the conflict
// was found by comparing, that is the only way to tell what has changed. It returns false if the conflict is over something else.
func (t *Txn) Result(c workspace.Conflict, at workspace.Timestamp, fn func(*api.Match) error) (bool, error) {
	t.mu.Lock()
	subject, ok := t.draft.Subject(c)
	t.mu.Unlock()
	if !ok {
		return false, nil
	}
	return true, t.results(subject, at, func(_ api.Kind, page []*api.Match) error {
		for _, m := range page {
			if err := fn(m); err != nil {
				return err
			}
		}
		return nil
	})
}

// inParallel starts no more calls once one has failed.
func inParallel[T any](all []T, fn func(T) error) error {
	const most = 8
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(most)
	for _, item := range all {
		if failed.Err() == nil {
			group.Go(func() error { return fn(item) })
		}
	}
	return group.Wait()
}
