package mcp

import (
	"context"
	"errors"
	"io/fs"
	"maps"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Without begin, each call is a transaction of its own, and the cluster cannot check a write against a read that
// an earlier call made. So the server remembers which content of each file its client knows, and checks that itself.
// The same goes for a write in a transaction, of a file that the client last read before it began.

// A sighting is the content that a path had when the client read it or wrote it.
type sighting struct {
	path  workspace.Path
	hash  string // empty if there was no file
	whole bool   // the client knows all of it
}

// known is the hashes of what the client has last seen of a path: all of it, and any part of it.
// If it has only ever seen parts, then whole is the first of them.
type known struct {
	whole, part string
	// during is the task in which whole was seen. The cluster checks only what the open one has seen.
	during int
}

func hashOf(info fs.FileInfo) string {
	if info == nil {
		return ""
	}
	return string(info.Sys().(*api.Entry).Hash)
}

// sight looks at p as a read would, through a link.
func sight(tx *client.Txn, p workspace.Path, whole bool) ([]sighting, error) {
	target, err := tx.Resolve(p.String())
	if err != nil {
		return nil, err
	}
	info, err := tx.Lstat(target.String())
	if errors.Is(err, fs.ErrNotExist) {
		return []sighting{{path: target, whole: true}}, nil
	} else if err != nil {
		return nil, err
	}
	return []sighting{{target, hashOf(info), whole}}, nil
}

func (s *session) remember(seen sighting, task int) {
	k, before := s.known[seen.path]
	if k.part = seen.hash; seen.whole || !before {
		k.whole, k.during = seen.hash, task
	}
	s.known[seen.path] = k
}

// stale is the refusal of a change to a file that is no longer as the client knows it, or nil.
// To replace a file the client must know all of it. An edit names its own place, so a part will do.
func (s *session) stale(p workspace.Path, info fs.FileInfo, replaces bool) *reply {
	k, seen := s.known[p]
	if now := hashOf(info); !seen || s.txn != nil && k.during == s.task || now == k.whole || !replaces && now == k.part {
		return nil
	}
	return failure("CONFLICT: nothing was changed, because %s has changed since you last saw it. "+
		"Read it again, and make your change on top of what it holds now. If it is too long to read whole, use edit_file.", s.root.show(string(p)))
}

// moved is what the client knows once it has moved from to to: the same content, under other names.
func (s *session) moved(from, to workspace.Path) (sightings []sighting) {
	maps.DeleteFunc(s.known, func(p workspace.Path, _ known) bool { return to.Contains(p) }) // nothing was there
	for p, k := range s.known {
		if from.Contains(p) {
			sightings = append(sightings, sighting{p, "", true}, sighting{p.Rebase(from, to), k.whole, true})
		}
	}
	return sightings
}

// patched is what the client knows once its append or swap has landed: the result, if it knew what that
// was applied to. This looks at the past, since to read the file in the same transaction would rely on it.
func (s *session) patched(ctx context.Context, id workspace.TxnID, c client.Change) []sighting {
	k, seen := s.known[c.Path]
	if c.Op != client.Patch || !seen {
		return nil
	}
	at, err := s.client.Landed(ctx, id)
	if err != nil {
		return nil // so it will be asked to read the file again
	}
	before, err := sight(s.client.At(ctx, at-1), c.Path, false)
	if err != nil || before[0].hash != k.part {
		return nil
	}
	after, _ := sight(s.client.At(ctx, at), c.Path, k.whole == k.part)
	return after
}
