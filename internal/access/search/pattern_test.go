package search_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/search"
)

// soup is the parts of patterns that nobody would write, to be put together with no regard for syntax.
const soup = `a a b B d i 1 - _ , é İ \ \ ( ) ( ) [ ] [ ] [^ { } {1} {0,1} | * + ? . ^ $ : < > = ! & ~ # \( \) \{ \} \| \+ \? \b \w \s \1 [:alpha:] (? \Q \E \x`

// TestRandomPatterns has each grep list the files that match, among many of one line. The query must
// find them all, and if it asks only for names, it must find no other but those that it passes over.
func TestRandomPatterns(t *testing.T) {
	m, dir := maker{rand.New(rand.NewPCG(*seed, 0))}, t.TempDir()
	letters := strings.Split("a a a b b B d i I 1 - _ , é É ı \\ ( ) [ ] { } | * + ? . ^ $ : < > & \t \r", " ")
	lines := make([]string, 400)
	for i := range lines {
		for range m.IntN(5) * (i % 2) {
			lines[i] += pick(m, pick(m, letters...), pick(m, letters[:7]...), " ")
		}
		if i%2 == 0 {
			lines[i] = m.line()
		}
		lines[i] += "\n"
		must(t, change{path: strconv.Itoa(i), text: lines[i]}.apply(dir))
	}
	greps := slices.DeleteFunc(tools(t), func(t tool) bool { return t.name() == "find" || t.name() == "bfs" })
	var group errgroup.Group
	group.SetLimit(6)
	for range 5 * *searches {
		in := invocation{tool: pick(m, greps...), locale: m.field("C C.UTF-8")}
		dialect := pick(m, "", "", "-P")
		if in.name() != "rg" {
			dialect, in.args = m.field("-G -G -E -E -P"), []string{"-r"}
		}
		pattern := m.pattern(dialect, 0)
		if m.oneIn(2) {
			pattern = ""
			for range 1 + m.IntN(6) {
				pattern += m.field(soup)
			}
		}
		in.args = slices.Concat(in.args, strings.Fields(dialect), m.option("|||-i|-w|-x"), []string{"-l", "-e", pattern})
		if in.name() == "rg" && m.oneIn(4) {
			in.args = append(in.args, "-S")
		}
		group.Go(func() error { comparePattern(t, in, dir, lines); return nil })
	}
	_ = group.Wait() // none fails
}

func comparePattern(t *testing.T, in invocation, dir string, lines []string) {
	q, err := search.QueryOf(slices.Concat(in.tool.args, in.args), in.locale)
	if err != nil {
		return
	}
	matcher, err := (&api.Query{Pattern: q.Pattern, IgnoreCase: q.IgnoreCase, FilesOnly: q.FilesOnly, Superset: q.Superset, Binary: q.Binary}).Compile()
	got := in.run(t, dir)
	if err != nil || got.exit > 1 {
		return
	}
	listed := strings.Fields(got.stdout)
	for i, line := range lines {
		matches, _ := matcher.Matches(t.Context(), "f", api.Kind_FILE, &api.Content{Data: []byte(line)}, nil) // it has no chunks to fail over
		if real := slices.Contains(listed, strconv.Itoa(i)); real && matches == nil {
			t.Errorf("%s matches %q, which %q misses", in, line, q.Pattern)
			return
		} else if !real && q.FilesOnly && matches != nil && matches[0].PassedOver == "" {
			t.Errorf("%s does not match %q, so %q is not exact", in, line, q.Pattern)
			return
		}
	}
}
