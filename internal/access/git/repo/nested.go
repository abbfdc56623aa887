package repo

import (
	"cmp"
	"context"
	"errors"
	"path"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/workspace"
)

// A Location says whether a directory is in what git would take for another repository, such as a bare one.
// The caller cannot look for itself, since the transaction would rely on all that it found missing.
type Location struct {
	Nested bool
	Local  []string // the directories on the way that only the mount has, and in which the caller may look
}

// Locate asks the mount that dir is in about it. Prefix is its path from the top.
func Locate(dir, prefix string) (l Location, err error) {
	err = call(dir, locateMethod, prefix, &l)
	return l, err
}

func (r *Repo) locate(_ context.Context, from control.Caller, dir string) (l Location, _ error) {
	tx, err := r.Txn(from)
	if err != nil {
		return l, err
	}
	t := tree{tx: tx.Proxy().Unrelied(), top: r.Top}
	has := func(names ...string) bool {
		_, failed := t.tx.Lstat(t.name(path.Join(names...)))
		if !isAbsence(failed) && !errors.Is(failed, workspace.Denied) {
			err = cmp.Or(err, failed)
		}
		return failed == nil
	}
	for ; dir != "" && !l.Nested; dir = parent(dir) {
		if l.Nested = has(dir, ".git") || has(dir, "HEAD") && has(dir, "objects"); !has(dir) {
			l.Local = append(l.Local, dir)
		}
	}
	return l, err
}
