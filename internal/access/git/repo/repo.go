// Package repo is the side of git that lives with the mount. It cuts slices of the repository
// out of the transaction, and keeps the index, the stashes and the task's own commits.
//
// Its callers may be in a sandbox that it is outside of. So it runs no program, and changes nothing in the tree.
package repo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// Options say what a repository is made of.
type Options struct {
	Client *client.Client
	Top    workspace.Path
	Author string
	// Txn returns the mount's transaction, with all that has been written staged, as a caller is to read it.
	Txn func(control.Caller) (*client.Txn, error)
	// Commit returns the one that a snapshot is known by.
	Commit func(context.Context, workspace.Timestamp) (mini.Commit, error)
	// Unignored returns the local files that no ignore rule matches any more.
	Unignored func() ([]workspace.Path, error)
	// Locals returns the ignored entries of the mount, each with whether it is a directory.
	Locals func() map[workspace.Path]bool
	// Exempt is given all the files that the task has put in the index, or is about to. No ignore rule holds for those.
	Exempt func([]workspace.Path)
	// Began is the task's first snapshot.
	Began workspace.Timestamp
	// Archive is the file in which to keep a copy of any work that is not in the work tree.
	Archive string
}

// A Repo is safe for concurrent use.
type Repo struct {
	Options
	mu      sync.Mutex // also puts slices in order, so that the state is never rebased onto an older snapshot
	state   State
	config  string
	rescued []string // that nobody has been told of

	renamed    map[string]string      // the source of each rename that the transaction has had, by its target
	moved      map[string]bool        // see [Repo.track]
	copies     map[string]copied      // see [Repo.findCopies]
	outdated   map[string][]mini.File // see [Repo.noteOutdated]
	originals  mini.Files             // the old versions of the files that those may be copies of
	dropped    []dropped
	unarchived bool // a rebase has dropped something since the archive was written
}

// New returns a repository with nothing staged.
func New(o Options) *Repo {
	return &Repo{Options: o, renamed: map[string]string{}, moved: map[string]bool{}, copies: map[string]copied{}, outdated: map[string][]mini.File{}, originals: mini.Files{}}
}

const (
	locateMethod    = "git.locate"
	loadMethod      = "git.load"
	saveMethod      = "git.save"
	configureMethod = "git.configure"
	trackMethod     = "git.track"
	findLocalMethod = "git.find-local"

	historiesMethod   = "git.histories"
	copyHistoryMethod = "git.copy-history"
)

// Handle makes r answer this package's functions.
func (r *Repo) Handle(mux *control.Mux) {
	handle(mux, locateMethod, r.locate)
	handle(mux, findLocalMethod, r.findLocal)
	handle(mux, loadMethod, func(ctx context.Context, from control.Caller, req Request) (packedSlice, error) {
		s, err := r.Slice(ctx, from, req)
		if err != nil {
			return packedSlice{}, err
		}
		reply := packedSlice{s, pack(s.State), pack(s.Recalled)}
		s.State, s.Recalled = State{}, State{}
		return reply, nil
	})
	handle(mux, saveMethod, func(ctx context.Context, _ control.Caller, p packed) (bool, error) {
		s, err := p.unpack()
		if err != nil {
			return false, err
		}
		defer r.track(nil)
		return true, r.save(ctx, s)
	})
	handle(mux, trackMethod, func(_ context.Context, _ control.Caller, paths []string) (bool, error) {
		r.track(paths)
		return true, nil
	})
	handle(mux, historiesMethod, r.histories)
	control.Handle(mux, copyHistoryMethod, r.copyHistory)
	handle(mux, configureMethod, func(_ context.Context, _ control.Caller, config string) (bool, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.config = config
		return true, nil
	})
}

// Load asks the mount that dir is in for a slice.
func Load(dir string, r Request) (*Slice, error) {
	reply := packedSlice{Slice: &Slice{}}
	if err := call(dir, loadMethod, r, &reply); err != nil {
		return nil, err
	}
	s := reply.Slice
	var stateErr, recalledErr error
	s.State, stateErr = reply.State.unpack()
	s.Recalled, recalledErr = reply.Recalled.unpack()
	return s, cmp.Or(stateErr, recalledErr)
}

type packedSlice struct {
	Slice           *Slice
	State, Recalled packed
}

// FindLocal returns an ignored file that some pathspecs select, or a directory that may have one, and otherwise "". It relies on nothing.
func FindLocal(dir string, specs []Pathspec) (found string, err error) {
	if len(specs) > 0 {
		err = call(dir, findLocalMethod, specs, &found)
	}
	return found, err
}

func (r *Repo) findLocal(_ context.Context, _ control.Caller, specs []Pathspec) (string, error) {
	locals := r.Locals()
	names := slices.Sorted(maps.Keys(locals))
	for _, spec := range specs {
		selects := spec.Matcher()
		for _, name := range names {
			p, ok := tree{top: r.Top}.relative(name)
			if ok && (selects(p) || locals[name] && (within(p, spec.Dir()) || within(spec.Dir(), p))) {
				return cmp.Or(p, "."), nil
			}
		}
	}
	return "", nil
}

// Track comes before git makes files that it tracks. An ignore rule does not keep those out of the tree, as it would not in a clone.
func Track(dir string, paths []string) error { return call(dir, trackMethod, paths, new(bool)) }

// track exempts the files of the index, those that it has had as the new names of the tree's files, and until the next save some more.
func (r *Repo) track(paths []string) {
	r.mu.Lock()
	for p := range r.state.Index.With() {
		if origin := r.origin(p); origin != p && r.state.Under[origin].Exists() {
			r.moved[p] = true
		}
		paths = append(paths, p)
	}
	paths = slices.AppendSeq(paths, maps.Keys(r.moved))
	r.mu.Unlock()
	var names []workspace.Path
	for _, p := range paths {
		if name, err := workspace.ParsePath(p); err == nil && name != workspace.Root && !gitrepo.InDotGit(string(name)) {
			names = append(names, name.Rebase(workspace.Root, r.Top))
		}
	}
	r.Exempt(names)
}

// Save replaces the state of the mount that dir is in.
func Save(dir string, s State) error { return call(dir, saveMethod, pack(s), new(bool)) }

// Configure replaces its [Slice.Config].
func Configure(dir, config string) error { return call(dir, configureMethod, config, new(bool)) }

// Messages are in gob, since paths and contents are any bytes.
func handle[Req, Reply any](mux *control.Mux, method string, fn func(context.Context, control.Caller, Req) (Reply, error)) {
	control.Handle(mux, method, func(ctx context.Context, from control.Caller, encoded []byte, w io.Writer) error {
		var req Req
		if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&req); err != nil {
			return err
		}
		reply, err := fn(ctx, from, req)
		if err != nil {
			return err
		}
		return gob.NewEncoder(w).Encode(reply)
	})
}

func call(dir, method string, req, reply any) error {
	var out, in bytes.Buffer
	if err := gob.NewEncoder(&out).Encode(req); err != nil {
		return err
	} else if err := control.Call(dir, method, out.Bytes(), &in); err != nil {
		return err
	}
	return gob.NewDecoder(&in).Decode(reply)
}

// Slice answers a request.
func (r *Repo) Slice(ctx context.Context, from control.Caller, req Request) (s *Slice, err error) {
	for range 5 {
		if s, err = r.slice(ctx, from, req); !errors.Is(err, errMoved) {
			break
		}
	}
	if err == nil && req.Tells {
		r.mu.Lock()
		defer r.mu.Unlock()
		s.Rescued, r.rescued = r.rescued, nil
	}
	return s, err
}

func (r *Repo) slice(ctx context.Context, from control.Caller, req Request) (*Slice, error) {
	tx, err := r.Txn(from)
	if err != nil {
		return nil, err
	}
	t := tree{ctx, r.Client, tx, r.Top}
	chosen, err := t.choose(req)
	if err != nil {
		return nil, err
	}
	unignored, err := r.Unignored()
	if err != nil {
		return nil, err
	}
	for _, name := range unignored {
		if p, ok := t.relative(name); ok {
			chosen.unignored = append(chosen.unignored, p)
		}
	}
	s, err := r.cut(t, req, chosen)
	if err == nil {
		err = cmp.Or(r.checkRecalled(s), t.rely(req, chosen, s), t.checkReverts(req.Reverts, r.Began, s))
	}
	if err == nil && req.Brief {
		s.abridge(req)
	}
	if err == nil && req.Head {
		s.Commit, err = r.Commit(ctx, s.Snapshot)
	}
	return s, err
}

func (r *Repo) cut(t tree, req Request, chosen selection) (s *Slice, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	recalled := r.recall(req.Recall)
	if req.Extent == Nothing {
		return &Slice{Snapshot: t.tx.Snapshot(), State: r.state.outline(), Recalled: recalled.outline(), Author: r.Author, Config: r.config}, nil
	}
	chosen.recalled = recalled.paths()
	if !req.Untracked { // there may be a whole node_modules of them while its rule is stashed
		chosen.unignored = slices.DeleteFunc(slices.Clone(chosen.unignored), func(p string) bool { return !r.state.Needs(Request{Extent: Changed}, p) })
	}
	if s, err = t.cut(req, chosen, &r.state); err != nil {
		return nil, err
	}
	work := maps.Clone(s.Work)
	for _, p := range chosen.unignored {
		work[p] = StandIn
	}
	r.noteChanges(t, s)
	r.rebase(s, work)
	r.state.Note(s.Base, work)
	s.State, s.Recalled, s.Author, s.Unignored = r.state.clone(), recalled, r.Author, chosen.unignored
	s.Outdated = slices.Concat(slices.Collect(maps.Values(r.outdated))...)
	if r.unarchived {
		_, err = r.archive(&r.state, t.peek)
	}
	return s, err
}

func (r *Repo) save(ctx context.Context, s State) error {
	if err := s.check(); err != nil {
		return err
	}
	work := r.workTree(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.dropped
	r.noteDropped(&s, work)
	if _, err := r.archive(&s, work); err != nil {
		r.dropped = before
		return err
	}
	r.state = s
	r.forgetRecommitted()
	return nil
}

// Message is that of the task's own commits, or "" if it has made none.
func (r *Repo) Message() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.message()
}

// Landed comes after each commit of the transaction. The snapshot then holds the work tree,
// which stands for the task's own commits and for whatever of the index was in it.
func (r *Repo) Landed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.state
	index, under := mini.Files{}, mini.Files{}
	for _, p := range s.Stranded {
		if f, displaced := s.Displaced[p]; displaced { // the path has changed, so the index cannot rest on it
			r.keepVersion(p, f)
		} else {
			index[p], under[p] = s.staged(p), s.Under[p]
		}
		if f := s.Head()[p]; f.Exists() && !f.Equal(s.unlanded(p)) {
			r.keepVersion(p, f)
		}
	}
	for i, d := range r.dropped {
		if len(d.state.Commits) > 0 { // an overlay on a tree that has gone
			r.dropped[i].id, r.dropped[i].state = "", State{}
		}
	}
	s.Commits, s.Index, s.Intended, s.Under, s.Displaced = nil, index, nil, under, nil
	clear(r.copies)
	clear(r.outdated)
}

// InIndex reports whether the task has told git to track a file.
func (r *Repo) InIndex(name workspace.Path) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, ok := tree{top: r.Top}.relative(name)
	return ok && (r.state.Index[p].Exists() || slices.Contains(r.state.Intended, p))
}

// Commits returns the task's own, without their files.
func (r *Repo) Commits() []mini.Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.outline().Commits
}

// Overlays returns how the task's own commits, the index and the tracked files of the work tree differ from the snapshot. It relies on nothing.
func (r *Repo) Overlays(ctx context.Context) (commits []mini.Commit, index, work mini.Files, _ error) {
	s, err := r.Slice(ctx, control.Caller{}, Request{Extent: Changed})
	if err != nil {
		return nil, nil, nil, err
	}
	tracked, work := s.Base.With(s.Index), s.Base.With(s.Work)
	for _, p := range s.Unignored { // which only a caller can read
		work[p] = tracked[p]
	}
	maps.DeleteFunc(work, func(p string, _ mini.File) bool { return !tracked[p].Exists() })
	return s.Commits, s.Index, work.Over(s.Base), nil
}
