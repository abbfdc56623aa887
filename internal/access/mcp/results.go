package mcp

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A listing or a search that was made outside any transaction is watched as a file is: it is made again before each change.

// mostResults bounds what that costs. The oldest go first.
const mostResults = 16

// A result is a listing or a search that the client has been shown whole.
type result struct {
	call  string // the same for the same tool and arguments
	found map[workspace.Path]string
	again func(*client.Txn) (*reply, error)
	own   []func(workspace.Path) bool // what the client has itself changed since, for each commit
}

// searching is inTxn for a tool that lists or searches.
func searching[A any](s *session, tool fileTool[A]) handler[A] {
	handle := inTxn(s, tool)
	return func(ctx context.Context, args A) (*reply, error) {
		r, err := handle(ctx, args)
		if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir) { // which is an answer too
			r = failure("Error: %v", err)
		} else if err != nil || r.failed {
			return r, err
		}
		call := fmt.Sprintf("%#v", args) // each such tool has its own type of arguments
		r.settled = slices.DeleteFunc(slices.Clone(s.results), func(old *result) bool { return old.call != call })
		if s.txn == nil && !r.cut {
			r.watch = &result{call: call, found: r.found, again: func(tx *client.Txn) (*reply, error) { return tool(tx, args) }}
		}
		return r, nil
	}
}

// changedResults returns the results that have changed, and where.
func (s *session) changedResults(tx *client.Txn) (results []*result, paths []workspace.Path, _ error) {
	changed := make([][]workspace.Path, len(s.results))
	var reruns errgroup.Group
	for i, r := range s.results {
		reruns.Go(func() (err error) {
			changed[i], err = r.changed(tx)
			return err
		})
	}
	if err := reruns.Wait(); err != nil {
		return nil, nil, err
	}
	for i, r := range s.results {
		if len(changed[i]) > 0 {
			results = append(results, r)
		}
	}
	return results, slices.Concat(changed...), nil
}

func (r *result) changed(tx *client.Txn) (paths []workspace.Path, _ error) {
	now, err := r.again(tx)
	if slices.Contains([]workspace.ErrorKind{workspace.NotExist, workspace.NotDir, workspace.Invalid, workspace.TooLarge, workspace.NoMatch}, workspace.KindOf(err)) {
		now = new(reply) // the tree no longer allows the call, and that must not refuse every change
	} else if err != nil {
		return nil, err
	}
	for _, found := range []map[workspace.Path]string{r.found, now.found} {
		for p := range found {
			if r.found[p] != now.found[p] && !slices.ContainsFunc(r.own, func(changed func(workspace.Path) bool) bool { return changed(p) }) {
				paths = append(paths, p)
			}
		}
	}
	return paths, nil
}

// landedOwn notes changes of the client's own, which it need not be told of.
func (s *session) landedOwn(changes []client.Change) {
	own := ownPaths(changes)
	for _, r := range s.results {
		r.own = append(r.own, own)
	}
}

// ownPaths tells the paths at which some changes may alter a result.
func ownPaths(changes []client.Change) func(workspace.Path) bool {
	replaced, at := covered(changes), map[workspace.Path]bool{}
	for _, c := range changes {
		at[c.Path] = true
		for dir := range c.Path.Ancestors() { // which may have been missing
			at[dir] = true
		}
	}
	return func(p workspace.Path) bool { return at[p] || replaced(p) }
}

// watchResult comes as soon as a reply has been sent, so that the result misses none of the client's own changes.
func (s *session) watchResult(r *result) {
	if r != nil {
		s.results = append(s.results[max(len(s.results)+1-mostResults, 0):], r)
	}
}
