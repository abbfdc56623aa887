package client_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// TestAgainstModel interleaves random transactions on a few names. Every result,
// every abort and every path named must be what the model predicts.
// For a longer search, pass -rapid.checks=10000.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	rapid.Check(t, func(t *rapid.T) {
		plant(t, c)
		w := world{client: c, history: []modelTree{{}}}
		w.begin(t, 0)
		for range rapid.IntRange(0, 8).Draw(t, "seeds") {
			w.step(t, 0, "put "+w.drawPath(t, 0)+" seed")
		}
		w.commit(t, 0)

		for range rapid.IntRange(1, 12).Draw(t, "turns") {
			i := rapid.IntRange(0, len(w.open)-1).Draw(t, "txn")
			if w.open[i].tx == nil {
				w.begin(t, i)
			}
			for range rapid.IntRange(1, 5).Draw(t, "steps") {
				w.step(t, i, w.drawStep(t, i))
			}
			if rapid.IntRange(0, 2).Draw(t, "commit") == 0 {
				w.commit(t, i)
			}
		}
		for i := range w.open {
			if w.open[i].tx != nil {
				w.commit(t, i)
			}
		}
	})
}

// A world is a cluster and the model, kept in step.
type world struct {
	client  *client.Client
	history []modelTree
	open    [3]struct {
		tx    *client.Txn
		model *modelTxn
	}
	writes int
}

func (w *world) begin(t *rapid.T, i int) {
	t.Logf("t%d begin", i)
	w.open[i].tx, w.open[i].model = begin(t, w.client), newModelTxn(w.history)
}

// drawPath leans towards what exists, or most steps would only find nothing there.
func (w *world) drawPath(t *rapid.T, i int) string {
	name := rapid.SampledFrom([]string{"a", "b", "sub"})
	existing := w.open[i].model.under(workspace.Root, true)
	if slices.Sort(existing); len(existing) == 0 || rapid.IntRange(0, 2).Draw(t, "fresh") == 0 {
		return strings.Join(rapid.SliceOfN(name, 1, 3).Draw(t, "names"), "/")
	}
	p := rapid.SampledFrom(existing).Draw(t, "path")
	if rapid.IntRange(0, 3).Draw(t, "child") == 0 {
		p = p.Join(name.Draw(t, "name"))
	}
	return string(p)
}

func (w *world) drawStep(t *rapid.T, i int) string {
	verb := rapid.SampledFrom(strings.Fields("mv put mv put rm rm-r mkdir mkdir-p read stat ls walk scan ln chmod+x")).Draw(t, "verb")
	step := verb + " " + w.drawPath(t, i)
	switch verb {
	case "mv":
		step += " " + w.drawPath(t, i)
	case "put":
		w.writes++
		step += " " + strconv.Itoa(w.writes)
	case "ln":
		step += " /outside"
	case "ls", "walk", "scan":
		if rapid.IntRange(0, 4).Draw(t, "root") == 0 {
			step = verb + " ."
		}
	}
	return step
}

func (w *world) step(t *rapid.T, i int, step string) {
	t.Logf("t%d %s", i, step)
	got, err := perform(w.open[i].tx, step)
	want, refusal := w.open[i].model.step(step)
	if got != want || workspace.KindOf(err) != refusal {
		t.Fatalf("got %q and the error %v; the model says %q and %q", got, err, want, refusal)
	}
}

func (w *world) commit(t *rapid.T, i int) {
	t.Logf("t%d commit", i)
	tx, model := w.open[i].tx, w.open[i].model
	w.open[i].tx = nil

	want := model.conflicts(w.history)
	conflicts, err := tx.Check()
	check(t, err)
	if got := conflictPaths(conflicts); got != want {
		t.Fatalf("Check names %q; the model says %q\n%v", got, want, conflicts)
	}
	if want != "" {
		wantAbort(t, tx, want)
	} else {
		commit(t, tx)
		w.history = append(w.history, model.applyTo(w.history[len(w.history)-1]))
	}
	tree, _ := newModelTxn(w.history).step("scan .")
	wantTree(t, begin(t, w.client), tree)
}
