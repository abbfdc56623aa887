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
// commit. However tangled that gets, no conflict goes away unless it is given or dropped, each can be cleared as the
// guide says, and what then lands is the tree that the transaction showed.
func TestAnyRetryCanBeFinished(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	c.WatchCommits()
	rapid.Check(t, func(t *rapid.T) {
		plant(t, c, "a/a=[1]", "a/sub/b=[1]", "b/b=[1]", "sub=[1]")
		r := retrier{T: t, client: c, tx: begin(t, c)}
		for range rapid.IntRange(1, 3).Draw(t, "rounds") {
			for range rapid.IntRange(1, 5).Draw(t, "steps") {
				r.step("me", r.tx, changing+" read stat ls walk advance drop see")
			}
			other := begin(t, c)
			for range rapid.IntRange(1, 3).Draw(t, "others") {
				r.step("other", other, changing)
			}
			if err := commitSwaps(other); !misswapped(other, err) {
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
		if err := commitSwaps(r.tx); !misswapped(r.tx, err) {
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

// commitSwaps commits what may be refused for a swap. If a stall makes the client send it twice, the client cannot
// trust that refusal, and fences the transaction. Only a fence that follows an unanswered try, and stands for such a refusal, is reported as that.
func commitSwaps(tx *client.Txn) error {
	_, err := tx.Commit("")
	if !errors.Is(err, workspace.Fenced) || !tx.WentUnanswered() {
		return err
	}
	if _, refusal := tx.Check(); misswapped(tx, refusal) {
		return refusal
	}
	for _, c := range tx.Changes() {
		if _, read := tx.ReadFile(c.Path.String()); c.Patches.Swaps() && (errors.Is(read, workspace.NoMatch) || errors.Is(read, workspace.IsDir)) {
			return workspace.Errorf(workspace.NoMatch, "%v", read)
		}
	}
	return err
}

const changing = "mv mv put put rm-r mkdir mkdir-p append swap chmod+x"

type retrier struct {
	*rapid.T
	client *client.Client
	tx     *client.Txn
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
	if verb == "see" {
		step = "given diff " + name
	}
	before := tx.Ungiven()
	result, err := perform(tx, step)
	r.Logf("%s %s: %s %v", who, step, result, err)
	if after := tx.Ungiven(); verb != "drop" && verb != "see" && !slices.Equal(before, after) {
		r.Fatalf("of these conflicts:%s\nonly these are left:%s", listed(before), listed(after))
	}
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
	before, changes, snapshot := r.conflicts(), r.tx.Changes(), r.tx.Snapshot()
	next, conflicts, err := r.tx.Retry()
	check(r, err)
	r.Logf("me retry:%s", listed(conflicts))
	r.tx = next
	for _, c := range before {
		if !slices.ContainsFunc(r.conflicts(), func(d workspace.Conflict) bool { return c.Compare(d) == 0 }) {
			r.Fatalf("the retry has lost this conflict: %v", c)
		}
	}
	if now := r.conflicts(); conflictPaths(conflicts) != conflictPaths(now) {
		r.Fatalf("the retry names:%s\nbut a check after it:%s", listed(conflicts), listed(now))
	}
	for _, c := range conflicts {
		known := slices.ContainsFunc(before, func(d workspace.Conflict) bool { return d.Path == c.Path })
		if !known && !slices.ContainsFunc(changes, func(d client.Change) bool { return d.SetAside && d.Path.Contains(c.Path) }) {
			r.Fatalf("the retry has made up this conflict: %v", c)
		}
	}
	r.checkSetAside(snapshot)
}

// checkSetAside demands an open conflict for each file that has been written since the
// snapshot and has a change set aside. Without one, to make that change again would overwrite it unseen.
func (r *retrier) checkSetAside(since workspace.Timestamp) {
	for _, c := range r.tx.Changes() {
		if !c.SetAside || c.Op == client.Patch {
			continue
		}
		entry, _, _ := r.client.At(r.Context(), r.tx.Snapshot()).Content(c.Path.String())
		open := slices.ContainsFunc(r.tx.Ungiven(), func(d workspace.Conflict) bool { return d.Path == c.Path })
		if workspace.Timestamp(entry.GetVersion()) > since && !open {
			r.Fatalf("another has written %s, and no conflict says so", c.Path)
		}
	}
}

// clear drops each conflict, or is given it and drops only what has been set aside.
func (r *retrier) clear() {
	rereads := rapid.Bool().Draw(r.T, "rereads")
	for range 40 {
		conflicts := r.conflicts()
		if len(conflicts) == 0 {
			return
		}
		step := fmt.Sprint("drop ", conflicts[0].Path)
		if ungiven := r.tx.Ungiven(); rereads && len(ungiven) > 0 {
			switch c := ungiven[0]; c.Why {
			case workspace.Listed:
				step = fmt.Sprint("given listing ", c.Via)
			case workspace.Walked:
				step = fmt.Sprint("given subtree ", c.Via)
			default:
				step = fmt.Sprint("given content ", c.Path)
			}
		}
		result, err := perform(r.tx, step)
		r.Logf("me %s: %s %v", step, result, err)
		for _, c := range r.tx.Changes() { // a refusal names what has to be dropped first
			if c.SetAside && strings.Contains(fmt.Sprint(err), fmt.Sprintf("what you wrote at %q, which is set aside", c.Path)) {
				r.Logf("me drop %s: %v", c.Path, r.tx.Drop(c.Path.String()))
			}
		}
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
