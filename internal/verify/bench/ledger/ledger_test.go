package ledger

import (
	"testing"

	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/workspace"
)

// A history is what a cluster is supposed to have said. It starts at timestamp 10,
// with the files d/a and d/b, whose checksums are 1.
type history struct {
	*Ledger
	t *testing.T
}

func newHistory(t *testing.T) history {
	tree := model.NewTree()
	for _, p := range []workspace.Path{"d/a", "d/b"} {
		if err := tree.Plant(p, 0, 1, nil); err != nil {
			t.Fatal(err)
		}
	}
	return history{New(tree, 10, 4), t}
}

func (h history) begin(snapshot workspace.Timestamp, calls ...Call) *Attempt {
	a, err := h.Open(h.t.Context())
	if err != nil {
		h.t.Fatal(err)
	}
	a.Began(workspace.NewTxnID(snapshot), snapshot)
	for _, c := range calls {
		a.Called(c)
	}
	return a
}

func (a *Attempt) commits(at workspace.Timestamp) *Attempt {
	a.Committing()
	a.Decided(workspace.Outcome{Committed: true, At: at}, nil)
	a.End()
	return a
}

func (a *Attempt) aborts(named ...workspace.Conflict) {
	a.Committing()
	a.Decided(workspace.Outcome{Reason: workspace.Conflicted}, named)
	a.End()
}

func (a *Attempt) changed(p workspace.Path) workspace.Conflict {
	return workspace.Conflict{Path: p, By: a.id, At: a.outcome.At}
}

func read(p workspace.Path, sum uint64) Call {
	return Call{Op: Read, Path: p, Answer: Answer{Kind: workspace.File, Sum: sum}}
}

func stat(p workspace.Path, version workspace.Timestamp) Call {
	return Call{Op: Stat, Path: p, Answer: Answer{Kind: workspace.File, Version: version}}
}

func write(p workspace.Path, sum uint64) Call {
	return Call{Op: Write, Path: p, Answer: Answer{Sum: sum}}
}
func absent(p workspace.Path) Call { return Call{Op: Read, Path: p} }

func listing(files ...string) Call {
	const dir workspace.Path = "d"
	c := Call{Op: List, Path: dir, Answer: Answer{Kind: workspace.Dir}}
	for _, name := range files {
		c.Answer.AddName(dir.Join(name), workspace.File)
	}
	return c
}

func TestAnswersMustMatchTheSnapshot(t *testing.T) {
	before := []Call{read("d/a", 1), stat("d/a", 7), absent("d/c"), read("d/b", 1), listing("b", "a")}
	after := []Call{read("d/a", 2), stat("d/a", 20), read("d/c", 3), absent("d/b"), listing("a", "c")}
	for name, c := range map[string]struct {
		snapshot workspace.Timestamp
		calls    []Call
		wrong    int
	}{
		"old answers below a commit": {19, before, 0},
		"new answers at it":          {20, after, 0},
		"old answers at it":          {20, before, len(before)},
		"new answers below it":       {19, after, len(after)},
	} {
		// The reader ends while the commit is in doubt, so its audit has to wait.
		h := newHistory(t)
		writer := h.begin(11, write("d/a", 2), write("d/c", 3), Call{Op: Remove, Path: "d/b"})
		writer.Committing()
		h.begin(c.snapshot, c.calls...).End()
		writer.Decided(workspace.Outcome{Committed: true, At: 20}, nil)
		writer.End()
		if got := h.Close(); got.WrongAnswers != c.wrong || got.Unchecked != 0 {
			t.Errorf("%s: got %+v, want %d wrong", name, got, c.wrong)
		}
	}
}

func TestFaultsAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		play func(h history)
		want [3]int // wrong answers, false conflicts, unchecked
	}{
		"a snapshot below an acknowledged commit": {func(h history) {
			h.begin(11, write("d/a", 2)).commits(20)
			h.begin(19).End()
		}, [3]int{1, 0, 0}},
		"a commit stamped below an earlier snapshot": {func(h history) {
			late := h.begin(11, write("d/a", 2))
			h.begin(30).End()
			late.commits(20)
		}, [3]int{1, 0, 0}},
		"write skew": {func(h history) {
			one, other := h.begin(11, read("d/a", 1), write("d/b", 2)), h.begin(12, read("d/b", 1), write("d/a", 2))
			one.commits(20)
			other.commits(21)
		}, [3]int{1, 0, 0}},
		"a phantom": {func(h history) {
			lister := h.begin(11, listing("a", "b"), write("e", 2))
			h.begin(12, write("d/c", 2)).commits(20)
			lister.commits(21)
		}, [3]int{1, 0, 0}},
		"a real conflict, and one with an edit in a directory that was only listed": {func(h history) {
			loser := h.begin(11, read("d/a", 1), listing("a", "b"), write("e", 2))
			winner := h.begin(12, write("d/a", 2), write("d/b", 2)).commits(20)
			loser.aborts(winner.changed("d/a"), winner.changed("d/b"))
		}, [3]int{0, 1, 0}},
		"none over a parent that was made before two retries, though another has made it since": {func(h history) {
			retryUnderRemoval(h, h.begin(11, read("d/a", 1), write("e/f/mine", 2)))
		}, [3]int{0, 0, 0}},
		"a conflict over a directory that a retry has only passed through": {func(h history) {
			h.begin(11, write("e/f/first", 2)).commits(12)
			retryUnderRemoval(h, h.begin(12, read("d/a", 1), write("e/f/mine", 2)))
		}, [3]int{0, 1, 0}},
		"a conflict over a removal that was renamed along, and one over a name that was not": {func(h history) {
			loser := h.begin(11, Call{Op: Remove, Path: "d/a"}, Call{Op: Rename, Path: "d", To: "e"})
			winner := h.begin(12, write("e/a", 2), write("e/c", 2)).commits(20)
			loser.aborts(winner.changed("e"), winner.changed("e/a"), winner.changed("e/c"))
		}, [3]int{0, 1, 0}},
		"a conflict with a commit that never landed": {func(h history) {
			h.begin(11, write("d/a", 2)).aborts(workspace.Conflict{Path: "d/a", At: 99})
		}, [3]int{0, 1, 0}},
		"a conflict with no path": {func(h history) { h.begin(11, write("d/a", 2)).aborts() }, [3]int{0, 1, 0}},
		"a commit that is never decided": {func(h history) {
			lost := h.begin(11, write("d/a", 2))
			lost.Committing()
			lost.End()
			h.begin(30, read("d/a", 2)).End()
		}, [3]int{0, 0, 1}},
	} {
		h := newHistory(t)
		c.play(h)
		if got := h.Close(); [3]int{got.WrongAnswers, got.FalseConflicts, got.Unchecked} != c.want {
			t.Errorf("%s: got %+v, want %v", name, got, c.want)
		}
	}
}

// retryUnderRemoval has a task lose twice over d/a, while another writes in e/f. Then it is told that e has gone.
func retryUnderRemoval(h history, task *Attempt) {
	for _, at := range []workspace.Timestamp{20, 30} {
		winner := h.begin(at-1, write("d/a", uint64(at)), write("e/f/theirs", 2)).commits(at)
		task.aborts(winner.changed("d/a"))
		next := h.begin(at, write("e/f/mine", 2), read("d/a", uint64(at)))
		next.Retries(task)
		task = next
	}
	remover := h.begin(30, Call{Op: Remove, Path: "e"}).commits(40)
	task.aborts(remover.changed("e"), remover.changed("e/f"))
}

func TestAnOpenSnapshotOutlivesManyCommits(t *testing.T) {
	h := newHistory(t)
	old := h.begin(10, read("d/a", 1))
	for at := workspace.Timestamp(11); at < 2*maxBacklog; at++ {
		h.begin(at-1, write("d/a", uint64(at))).commits(at)
	}
	old.End()
	if got := h.Close(); got.WrongAnswers+got.Unchecked > 0 {
		t.Errorf("got %+v", got)
	}
}
