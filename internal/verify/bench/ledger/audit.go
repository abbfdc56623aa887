package ledger

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/workspace"
)

// A Call is one thing that a transaction asked of the cluster.
type Call struct {
	Op       Op
	Path, To workspace.Path
	Answer   Answer
	Content  model.Content // of a Write
	Patch    *Patch        // of an Append or a Swap
}

// A Patch is the text that a call put in a file, and the text that a swap took out.
type Patch struct{ Old, Text []byte }

// An Op is a kind of call.
type Op string

// The kinds of call, and the fields of the Answer that each sets.
const (
	Read   Op = "read"   // Kind, and a file's Size and Sum
	Stat   Op = "stat"   // Kind, and a file's Size and Version; Blocked, which here is always wrong: a refusal that no swap explains
	List   Op = "list"   // a Listing
	Walk   Op = "walk"   // a Listing
	Write  Op = "write"  // the Size and Sum of what was written; Blocked
	Rename Op = "rename" // Blocked
	Remove Op = "remove" // nothing
	Append Op = "append" // Blocked, which here covers a directory at the path
	Swap   Op = "swap"   // nothing
)

// An Answer is a digest of what the cluster said.
type Answer struct {
	Kind    workspace.Kind
	Blocked bool // it was refused: a file was where a parent should be, unless its Op says otherwise
	Size    int64
	Sum     uint64
	Version workspace.Timestamp
}

// AddName makes a the digest of a listing, in whatever order its names come.
func (a *Answer) AddName(p workspace.Path, kind workspace.Kind) {
	a.Size++
	a.Sum += xxhash.Sum64String(string(p)) * (2*uint64(kind) + 1)
}

// Findings are the faults found in a cluster's answers.
type Findings struct {
	WrongAnswers int `json:"wrong_answers"`
	// FalseConflicts counts named conflicts that did not happen, and aborts for conflict that name none.
	FalseConflicts int `json:"false_conflicts"`
	// Unchecked counts attempts that could not be audited, since some commit's outcome was never learned.
	Unchecked int `json:"unchecked"`
	// Examples describes the first few.
	Examples []string `json:"examples,omitempty"`
}

const maxExamples = 10

func (f *Findings) add(more Findings) {
	f.WrongAnswers += more.WrongAnswers
	f.FalseConflicts += more.FalseConflicts
	f.Examples = append(f.Examples, more.Examples[:min(len(more.Examples), max(maxExamples-len(f.Examples), 0))]...)
}

// audit checks one attempt, and enters its commit. The tree must hold every commit
// up to a.due and, if a committed, none after it.
func (l *Ledger) audit(a *Attempt) (f Findings) {
	note := func(count *int, format string, args ...any) {
		*count++
		f.Examples = append(f.Examples, fmt.Sprintf("transaction %s at snapshot %d: ", a.id, a.snapshot)+fmt.Sprintf(format, args...))
	}
	if a.id == (workspace.TxnID{}) {
		return f // it never began
	}
	if a.snapshot < a.mustSee {
		note(&f.WrongAnswers, "its snapshot lacks the commit at %d, acknowledged before it began", a.mustSee)
	}
	tx := l.tree.Begin(a.snapshot)
	if a.prior != nil {
		tx.Carry(a.prior.parents)
		a.prior = nil
	}
	advances := a.advances
	for i, c := range a.calls {
		for ; len(advances) > 0 && advances[0].calls == i; advances = advances[1:] {
			if err := tx.Advance(advances[0].to); err != nil {
				note(&f.WrongAnswers, "%v", err)
			}
		}
		if want := l.repeat(tx, c); c.Answer != want {
			note(&f.WrongAnswers, "%s %q gave %+v, not %+v", c.Op, c.Path, c.Answer, want)
		}
	}

	a.parents = tx.Parents()

	switch {
	case a.outcome.Committed:
		if a.outcome.At <= a.mustFollow {
			note(&f.WrongAnswers, "it committed at %d, though %d was known before it was sent", a.outcome.At, a.mustFollow)
		}
		if missed := tx.Conflicts(); len(missed) > 0 {
			c := missed[0]
			note(&f.WrongAnswers, "it committed at %d over a change to %q at %d (%s %q)", a.outcome.At, c.Path, c.At, c.Why, c.Via)
		}
		for _, p := range tx.Commit(a.id, max(a.outcome.At, l.tree.Now())) { // versions stay in order, even after a wrong stamp
			note(&f.WrongAnswers, "it committed at %d, though the text that it swapped was not in %q exactly once", a.outcome.At, p)
		}
	case a.outcome.Reason == workspace.Conflicted && len(a.conflicts) == 0:
		note(&f.FalseConflicts, "it aborted for a conflict, and named none")
	default:
		for _, c := range unreal(a.conflicts, tx) {
			note(&f.FalseConflicts, "it was told of a conflict that did not happen: %s", c)
		}
	}
	return f
}

// repeat makes the call on the model, and returns the right answer.
func (l *Ledger) repeat(tx *model.Txn, c Call) (want Answer) {
	switch c.Op {
	case Read:
		e, _ := tx.Read(c.Path)
		want = Answer{Kind: e.Kind, Size: e.Size, Sum: sumOf(e)}
	case Stat:
		e, own := tx.Read(c.Path)
		want = Answer{Kind: e.Kind, Size: e.Size}
		switch {
		case e.Kind != workspace.File:
		case own, e.At == 0 && c.Answer.Version <= l.loaded:
			want.Version = c.Answer.Version // it is not ours to know
		default:
			want.Version = e.At
		}
	case List, Walk:
		for p, e := range tx.List(c.Path, c.Op == Walk) {
			want.AddName(p, e.Kind)
		}
		want.Kind = tx.See(c.Path).Kind
	case Write:
		want = c.Answer
		want.Blocked = !tx.Write(c.Path, c.Answer.Size, c.Answer.Sum, c.Content)
	case Rename:
		want.Blocked = !tx.Rename(c.Path, c.To)
	case Remove:
		tx.Remove(c.Path)
	case Append:
		want.Blocked = !tx.Append(c.Path, int64(len(c.Patch.Text)), c.Patch.Text)
	case Swap:
		tx.Swap(c.Path, c.Patch.Old, c.Patch.Text)
	}
	return want
}

// unreal returns those of the named conflicts that tx does not have.
func unreal(named []workspace.Conflict, tx *model.Txn) (found []workspace.Conflict) {
	if len(named) == 0 {
		return nil
	}
	change := func(c workspace.Conflict) workspace.Conflict {
		return workspace.Conflict{Path: c.Path, By: c.By, At: c.At}
	}
	happened := map[workspace.Conflict]bool{}
	for _, c := range tx.Conflicts() {
		happened[change(c)] = true
	}
	for _, c := range named {
		if !happened[change(c)] && !tx.Spoiled(c) {
			found = append(found, c)
		}
	}
	return found
}
