package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// TestAnyRetryCanBeFinished has one transaction patch, advance and retry at random while others
// commit. However tangled that gets, no conflict goes away unseen, each can be cleared as the
// guide says, and what then lands is the tree that the transaction showed.
func TestAnyRetryCanBeFinished(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	rapid.Check(t, func(t *rapid.T) {
		plant(t, c, "a/a=[1]", "a/sub/b=[1]", "b/b=[1]", "sub=[1]")
		r := retrier{T: t, tx: begin(t, c), owed: map[workspace.Conflict][]workspace.Path{}}
		for range rapid.IntRange(1, 3).Draw(t, "rounds") {
			for range rapid.IntRange(1, 5).Draw(t, "steps") {
				r.step("me", r.tx, changing+" read stat ls walk advance drop")
			}
			other := begin(t, c)
			for range rapid.IntRange(1, 3).Draw(t, "others") {
				r.step("other", other, changing)
			}
			if _, err := other.Commit(""); !misswapped(other, err) {
				check(t, err)
			}
			r.retry()
		}
		r.clear()
		shown, err := scan(r.tx, ".")
		if err != nil { // a swap that does not apply
			if _, err := r.tx.Commit(""); err == nil {
				t.Fatalf("it has landed, though it could not be read")
			}
			return
		}
		if _, err := r.tx.Commit(""); !misswapped(r.tx, err) {
			check(t, err)
			wantTree(t, begin(t, c), shown)
		}
	})
}

// misswapped reports the refusal of a swap of text that is not there, perhaps because the path is a directory.
func misswapped(tx *client.Txn, err error) bool {
	return (errors.Is(err, workspace.NoMatch) || errors.Is(err, workspace.NotDir) || errors.Is(err, workspace.Invalid)) &&
		slices.ContainsFunc(tx.Changes(), func(c client.Change) bool { return c.Patches.Swaps() })
}

const changing = "mv mv put put rm-r mkdir mkdir-p append swap chmod+x"

type retrier struct {
	*rapid.T
	tx       *client.Txn
	disputed bool // since the last retry
	// owed has the conflicts whose paths have been read again, and the changes that this undid.
	owed map[workspace.Conflict][]workspace.Path
}

func (r *retrier) step(who string, tx *client.Txn, verbs string) {
	path := rapid.SampledFrom(strings.Fields("a a/a a/sub a/sub/b b b/b sub c c/a c/sub c/sub/b c/b a/b b/a b/a/sub b/sub b/sub/b"))
	verb := rapid.SampledFrom(strings.Fields(verbs)).Draw(r.T, "verb")
	name := path.Draw(r.T, "path")
	step := verb + " " + name
	switch verb {
	case "mv":
		step += " " + path.Draw(r.T, "to")
	case "put", "append":
		step += " " + who
	case "swap":
		step += " [1] " + who
	}
	take := func() {
		result, err := perform(tx, step)
		r.Logf("%s %s: %s %v", who, step, result, err)
	}
	switch {
	case tx != r.tx || !r.disputed || verb == "advance" || verb == "drop":
		take()
	case slices.Contains(strings.Fields(changing), verb):
		r.change(take)
	default:
		r.look(workspace.Path(name), take)
	}
}

// look takes a step that reads p, and notes what has to be written again because of it.
func (r *retrier) look(p workspace.Path, take func()) {
	before := r.undone()
	take()
	undid := slices.DeleteFunc(r.undone(), func(u workspace.Path) bool { return slices.Contains(before, u) })
	for _, c := range r.overSeen() {
		if c.Via == p && len(undid) > 0 {
			r.owed[c] = undid
		}
	}
}

// change takes a step that shows nothing. It may end a conflict over what was seen only if
// the path has been read again, and the step writes again all that this has left undone.
func (r *retrier) change(take func()) {
	before, undone := r.overSeen(), r.undone()
	take()
	after := r.conflicts()
	for _, c := range before {
		due := slices.DeleteFunc(slices.Clone(r.owed[c]), func(p workspace.Path) bool { return !slices.Contains(undone, p) })
		repaid := len(due) > 0 && len(slices.DeleteFunc(due, r.staged)) == 0
		if !repaid && !slices.Contains(after, c) {
			r.Fatalf("without a read, this has gone: %v", c)
		}
	}
}

func (r *retrier) staged(p workspace.Path) bool {
	return slices.ContainsFunc(r.tx.Changes(), func(c client.Change) bool { return c.Path == p && !c.Undone })
}

func (r *retrier) overSeen() []workspace.Conflict {
	return slices.DeleteFunc(r.conflicts(), func(c workspace.Conflict) bool {
		return !slices.Contains([]workspace.Dependency{workspace.Read, workspace.Absent, workspace.Listed, workspace.Walked}, c.Why)
	})
}

func (r *retrier) undone() (paths []workspace.Path) {
	for _, c := range r.tx.Changes() {
		if c.Undone {
			paths = append(paths, c.Path)
		}
	}
	return paths
}

func (r *retrier) conflicts() []workspace.Conflict {
	conflicts, err := r.tx.Check()
	if misswapped(r.tx, err) {
		r.Skip("a swap in a directory")
	}
	check(r, err)
	for i := range conflicts {
		conflicts[i].Advice = ""
	}
	return conflicts
}

func (r *retrier) retry() {
	before := conflictPaths(r.conflicts())
	next, conflicts, err := r.tx.Retry()
	check(r, err)
	r.Logf("me retry:%s", listed(conflicts))
	if r.tx, r.disputed = next, len(conflicts) > 0; conflictPaths(conflicts) != before || conflictPaths(r.conflicts()) != before {
		r.Fatalf("before the retry %q was in conflict, and after it:%s", before, listed(r.conflicts()))
	}
}

// clear drops each conflict, or reads it again and drops only what that has undone.
func (r *retrier) clear() {
	rereads := rapid.Bool().Draw(r.T, "rereads")
	for range 40 {
		conflicts := r.conflicts()
		if len(conflicts) == 0 {
			return
		}
		c := conflicts[0]
		step := fmt.Sprint("drop ", c.Path)
		if i := slices.IndexFunc(r.tx.Changes(), func(c client.Change) bool { return c.Undone }); i >= 0 {
			step = fmt.Sprint("drop ", r.tx.Changes()[i].Path)
		} else if rereads {
			step = map[workspace.Dependency]string{workspace.Listed: "ls ", workspace.Walked: "walk "}[c.Why] + c.Via.String()
			if c.Why != workspace.Listed && c.Why != workspace.Walked {
				step = fmt.Sprint("stat ", c.Path)
			}
		}
		result, err := perform(r.tx, step)
		r.Logf("me %s: %s %v", step, result, err)
	}
	r.Fatalf("these cannot be cleared:%s", listed(r.conflicts()))
}

// The directory takes the swap's place, and nothing under such a one can be left to the server to patch.
func TestAnAppendUnderASwapInAMissingFile(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	tx := begin(t, c)
	check(t, tx.Swap("c", []byte("old"), []byte("new")))
	check(t, tx.Append("c/sub", []byte("line")))
	_, err := tx.Commit("")
	check(t, err)
	if got, err := c.Peek(t.Context(), "c/sub"); err != nil || string(got) != "line" {
		t.Errorf("got %q, %v", got, err)
	}
}
