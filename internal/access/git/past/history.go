package past

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/workspace"
)

// A Source is what a [History] is made from. Its files are overlays on the snapshot.
type Source struct {
	Client *client.Client
	Top    workspace.Path
	Cache  string // a directory in which this host keeps imported histories

	// Txn returns the mount's transaction, as a caller is to read it.
	Txn func(control.Caller) (*client.Txn, error)
	// Commits returns the task's own, from the oldest. Their files may be left out.
	Commits func() []mini.Commit
	// InIndex reports whether the task has added a file to the index.
	InIndex func(workspace.Path) bool
	// Overlays returns them with their files, and the index, and the files of the work tree that git tracks.
	Overlays func(context.Context) (commits []mini.Commit, index, work mini.Files, _ error)
}

// A History is the past of one task. It is safe for concurrent use.
type History struct {
	Source
	// shown has the kept commits that git has been given, since an abbreviation is usually of one of those.
	shown *lru.Cache[string, workspace.Timestamp]

	mu       sync.Mutex
	archives map[workspace.Path]*archive // the imported histories that have been found, by directory
	surveyed bool                        // they have been looked for everywhere under the top
	settled  settled
}

// New returns the history of a task.
func New(s Source) *History {
	shown, _ := lru.New[string, workspace.Timestamp](10_000) // fails only for a size below one
	return &History{Source: s, shown: shown, archives: map[workspace.Path]*archive{}}
}

// Head returns the commit that a snapshot is at, without its files or parents. It ignores the task's own commits.
func (h *History) Head(ctx context.Context, snapshot workspace.Timestamp) (mini.Commit, error) {
	return despiteDamage(h, func() (mini.Commit, error) { return h.describeHead(ctx, snapshot) })
}

func (h *History) describeHead(ctx context.Context, snapshot workspace.Timestamp) (mini.Commit, error) {
	l, err := h.look(ctx, snapshot)
	if err != nil {
		return mini.Commit{}, err
	} else if c, ok, err := l.newestKept(snapshot); ok || err != nil {
		return describe(c), err
	}
	p, err := l.head()
	if err != nil || p.Layer == gap {
		return l.standIn(p), err
	}
	return l.describeImported(p.Text)
}

const method = "git.past"

// Handle has h answer [Run].
func (h *History) Handle(mux *control.Mux) {
	control.Handle(mux, method, h.answer)
}

// answer serves a request of [Run]'s. Both it and the reply are gobs, because names need not be UTF-8.
func (h *History) answer(ctx context.Context, from control.Caller, encoded []byte, reply io.Writer) error {
	var r request
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&r); err != nil {
		return err
	}
	tx, err := h.Txn(from)
	if err != nil {
		return err
	}
	// After a pause, the snapshot may have expired since the command began.
	renewedSince := func(snapshot workspace.Timestamp) bool {
		if !errors.Is(err, workspace.Expired) {
			return false
		}
		tx.Proxy().Renew()
		return tx.Snapshot() != snapshot
	}
	var answer any
	switch {
	case r.Query != nil:
		answer, err = despiteDamage(h, func() (miniature, error) { return h.miniature(ctx, tx.Proxy().Unrelied(), *r.Query) })
		if r.Fresh && renewedSince(r.Query.Snapshot) {
			answer, err = miniature{Renewed: true}, nil
		}
	case r.Rely != nil:
		answer, err = h.rely(ctx, tx, r.Rely, r.Below, r.Suffix)
	default:
		resolve := func() (resolution, error) { return h.resolve(ctx, tx.Proxy().Unrelied(), r.Names) }
		snapshot := tx.Snapshot()
		if answer, err = despiteDamage(h, resolve); renewedSince(snapshot) {
			answer, err = despiteDamage(h, resolve)
		}
	}
	if err != nil {
		return err
	}
	return gob.NewEncoder(reply).Encode(answer)
}

func (h *History) rely(ctx context.Context, tx *client.Txn, names []string, below bool, suffix string) (workspace.Timestamp, error) {
	err := inParallel(ctx, names, func(name string) error {
		p, err := h.pathOf(name)
		if err != nil {
			return err
		}
		e, _, err := tx.Content(p.String())
		if isDir := e.GetKind() == api.Kind_DIR || errors.Is(err, workspace.IsDir); isDir && below {
			err = relyBelow(ctx, tx, p, suffix)
		} else if isDir {
			_, err = tx.ReadDir(p.String())
		}
		if isAbsent(err) {
			return nil
		}
		return err
	})
	return tx.Snapshot(), err
}

func relyBelow(ctx context.Context, tx *client.Txn, dir workspace.Path, suffix string) error {
	if suffix == "" || strings.ContainsAny(string(dir), `*?[\{`) {
		return tx.Scan(dir.String(), false, func(string, *api.Entry, *api.Content) error { return nil })
	}
	var names []string
	err := tx.Glob(string(dir.Join("**/*"+suffix)), func(name string, _ workspace.Kind) error {
		names = append(names, name)
		return nil
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, names, func(name string) error {
		_, err := tx.Lstat(name)
		return err
	})
}

// pathOf is where a path from the top is in the tree. It cannot lead out of the top.
func (h *History) pathOf(name string) (workspace.Path, error) {
	p, err := workspace.ParsePath(name)
	return p.Rebase(workspace.Root, h.Top), err
}

// nameOf is the inverse of pathOf, but empty for the top.
func (h *History) nameOf(p workspace.Path) string { return string(p.Rebase(h.Top, workspace.Root)) }

func isAbsent(err error) bool {
	return errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir)
}

// A look is one request's view of a history.
type look struct {
	*History
	ctx      context.Context
	snapshot workspace.Timestamp
	archives []*archive // that bear on the request, sorted by directory
	probed   map[workspace.Path]bool
	warnings []string // of the histories that were passed over
}

func (h *History) look(ctx context.Context, snapshot workspace.Timestamp) (*look, error) {
	l := &look{History: h, ctx: ctx, snapshot: snapshot, probed: map[workspace.Path]bool{}}
	return l, l.findArchives()
}

// at is the tree at a timestamp. Git's past is not a read, so nothing is recorded.
func (l *look) at(t workspace.Timestamp) *client.Txn { return l.Client.At(l.ctx, t).Proxy().Unrelied() }
