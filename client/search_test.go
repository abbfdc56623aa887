package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func TestEveryMatchComesOnceAcrossPagesAndChunks(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	tx, want := begin(t, c), map[string]int{}
	for i := range 60 {
		name, lines := fmt.Sprintf("d%d/f%d", i%7, i), []int{1, 50, 300, 3000}[i%4]
		check(t, tx.WriteFile(name, []byte(strings.Repeat("miss\nhit"+strings.Repeat(".", 400)+"\n", lines)), 0o644))
		want[name] = lines
	}
	commit(t, tx)
	got := map[string]int{}
	check(t, begin(t, c).Grep(".", client.Query{Pattern: "hit", LineNumbers: true}, func(m client.Match) error {
		if got[m.Path]++; m.Line != 2*got[m.Path] {
			return fmt.Errorf("match %d of %s is line %d", got[m.Path], m.Path, m.Line)
		}
		return nil
	}))
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestSearchesCannotKeepWorkFromLanding(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	const files = 20
	tx := begin(t, c)
	for i := range files {
		check(t, tx.WriteFile(fmt.Sprint("a/", i), nil, 0o644))
	}
	commit(t, tx)
	tx = begin(t, c)
	for i := range files {
		check(t, tx.Rename(fmt.Sprint("a/", i), fmt.Sprint("b/", i)))
	}
	grep := func(name string, i int) error {
		return tx.Grep(name, client.Query{Pattern: fmt.Sprint("word", i)}, func(client.Match) error { return nil })
	}
	for i := range workspace.MaxSearches {
		check(t, grep(map[bool]string{true: "b", false: "a"}[i < 10], i)) // each moved file is not one more
	}
	if err := grep("a", -1); !errors.Is(err, workspace.TooLarge) {
		t.Errorf("one search too many: %v", err)
	}
	commit(t, tx)
}

func TestASearchMissesNoChangeToABusyFile(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for name, row := range map[string]struct {
		steps  []string // appended, or as OLD>NEW swapped; a dot stands for twenty lines that do not match
		blamed int      // the first step that changes the result, or -1
	}{
		"untouched": {[]string{".", "miss\n", "."}, -1},
		"grown":     {[]string{".", "hit\n", "."}, 1},
		"back":      {[]string{".", "hit\n", "hit>hat", "."}, 1},
		"unended":   {[]string{".", "hit", "ch\n", "."}, 1},
		"binary":    {[]string{".", "hit\n", "\x00\n", "."}, 1},
	} {
		land := func(step string) workspace.TxnID {
			tx := begin(t, c)
			if old, replacement, swaps := strings.Cut(step, ">"); swaps {
				check(t, tx.Swap(name, []byte(old), []byte(replacement)))
			} else {
				check(t, tx.Append(name, []byte(step)))
			}
			commit(t, tx)
			return tx.ID()
		}
		land("first\n")
		searcher, want := begin(t, c), []workspace.TxnID(nil)
		check(t, searcher.Grep(name, client.Query{Pattern: "^hit$"}, func(client.Match) error { return nil }))
		for i, step := range row.steps {
			if step == "." {
				for range 20 {
					land("other\n")
				}
			} else if id := land(step); i == row.blamed {
				want = append(want, id)
			}
		}
		conflicts, err := searcher.Check()
		check(t, err)
		if len(conflicts) != len(want) || len(want) > 0 && conflicts[0].By != want[0] {
			t.Errorf("%s: got %v, want a conflict with each of %v", name, conflicts, want)
		}
	}
}

func TestWhichFilesASearchPassedOverIsPartOfItsResult(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	// A long path weighs on each match, so a small file is enough to pass the limit.
	name, poison := "/"+strings.Repeat(strings.Repeat("n", 250)+"/", 15)+"f", strings.Repeat("hit\n", 10_000)
	for i, step := range []struct {
		before, after string
		conflicts     bool
	}{{poison, poison + "more\n", false}, {poison, "hit\n", true}, {poison, "miss\n", true}, {"miss\n", poison, true}} {
		dir := fmt.Sprint("d", i)
		land(t, c, dir+name, step.before)
		land(t, c, dir+"/z", "hit\n")
		tx, last := begin(t, c), ""
		err := tx.Grep(dir, client.Query{Pattern: "hit"}, func(m client.Match) error { last += m.Path; return nil })
		if passed, ok := errors.AsType[*client.PassedOverError](err); ok != (step.before == poison) || ok && passed.Files[0].Path != dir+name || last != dir+"/z" {
			t.Fatalf("step %d found %.100q: %v", i, last, err)
		}
		if land(t, c, dir+name, step.after); step.conflicts {
			wantAbort(t, tx, dir+name)
		} else {
			commit(t, tx)
		}
	}
}
