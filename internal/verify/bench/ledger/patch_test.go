package ledger

import (
	"testing"

	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/workspace"
)

func add(text string) Call {
	return Call{Op: Append, Path: "hot", Patch: &Patch{Text: []byte(text)}}
}

func swap(old, text string) Call {
	return Call{Op: Swap, Path: "hot", Patch: &Patch{Old: []byte(old), Text: []byte(text)}}
}

func holds(text string) Call {
	return Call{Op: Read, Path: "hot", Answer: Answer{Kind: workspace.File, Size: int64(len(text)), Sum: content.Sum([]byte(text))}}
}

func TestHotFiles(t *testing.T) {
	final := func(text string) func(history) {
		return func(h history) {
			one, other := h.begin(20, swap("[1]", "[a]"), add("x")), h.begin(20, swap("[2]", "[b]"), swap("[b]", "[c]"), add("y"))
			other.commits(30)
			one.commits(31)
			h.begin(40, holds(text)).End()
		}
	}
	peek := func(text string) func(history) {
		return func(h history) {
			h.begin(20, add("x")).commits(30)
			peeker, late := h.begin(30), h.begin(30, add("y"))
			late.Committing()
			peeker.Peeking("hot")(holds(text).Answer)
			peeker.End()
			late.commits(40)
		}
	}
	loser := func(old string) func(history) {
		return func(h history) {
			loser := h.begin(20, swap(old, "[a]"))
			loser.aborts(h.begin(20, swap("[1]", "[b]")).commits(30).changed("hot"))
		}
	}
	for name, c := range map[string]struct {
		play func(history)
		want [2]int // wrong answers, false conflicts
	}{
		"patches land in the order of their commits": {final("[a][c]yx"), [2]int{}},
		"a line is lost":    {final("[a][c]y"), [2]int{1, 0}},
		"a line is doubled": {final("[a][c]yy"), [2]int{1, 0}},
		"a claim is lost":   {final("[1][c]yx"), [2]int{1, 0}},
		"two claims on a row both win": {func(h history) {
			one, other := h.begin(20, swap("[1]", "[a]")), h.begin(20, swap("[1]", "[b]"))
			one.commits(30)
			other.commits(31)
		}, [2]int{1, 0}},
		"a claim loses its row":                      {loser("[1]"), [2]int{}},
		"a claim loses over another row":             {loser("[2]"), [2]int{0, 1}},
		"a peek shows the newest commit":             {peek("[1][2]x"), [2]int{}},
		"a peek shows one that is not yet announced": {peek("[1][2]xy"), [2]int{}},
		"a peek is stale":                            {peek("[1][2]"), [2]int{1, 0}},
	} {
		h := newHistory(t)
		h.begin(10, add("[1][2]")).commits(20)
		c.play(h)
		if got := h.Close(); [2]int{got.WrongAnswers, got.FalseConflicts} != c.want || got.Unchecked > 0 {
			t.Errorf("%s: got %+v, want %v", name, got, c.want)
		}
	}
}
