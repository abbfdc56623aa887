package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func beginKept(t failer, c *client.Client, dir string, opts ...client.TxnOption) *client.Txn {
	t.Helper()
	tx, err := c.BeginIn(t.Context(), dir, opts...)
	check(t, err)
	return tx
}

// resumed is tx as another process would find it in its journal.
func resumed(t failer, c *client.Client, dir string, tx *client.Txn) *client.Txn {
	t.Helper()
	check(t, tx.Close())
	tx, err := c.Resume(t.Context(), dir, tx.ID())
	check(t, err)
	return tx
}

// take performs the steps, and returns all that they showed.
func take(tx *client.Txn, steps ...string) (shown []string) {
	for _, step := range steps {
		result, err := perform(tx, step)
		shown = append(shown, fmt.Sprintf("%s: %s %s", step, result, workspace.KindOf(err)))
	}
	return shown
}

func others(t failer, c *client.Client, steps ...string) {
	t.Helper()
	tx := begin(t, c)
	for _, step := range steps {
		_, err := perform(tx, step)
		check(t, err)
	}
	commit(t, tx)
}

func drawSteps(t *rapid.T, who, verbs string, most int) (steps []string) {
	path := rapid.SampledFrom(strings.Fields("a a/a a/sub a/sub/b b b/b sub c c/a c/sub c/sub/b a/b b/a b/sub"))
	for range rapid.IntRange(1, most).Draw(t, "steps") {
		verb, name := rapid.SampledFrom(strings.Fields(verbs)).Draw(t, "verb"), path.Draw(t, "path")
		switch verb {
		case "mv":
			name += " " + path.Draw(t, "to")
		case "put", "append":
			name += " " + rapid.SampledFrom([]string{who, "[1]"}).Draw(t, "content")
		case "swap":
			name += " [1] " + who
		case "grep":
			name = "1 " + name
		case "glob":
			name += "/**"
		}
		steps = append(steps, verb+" "+name)
	}
	return steps
}

// TestComparingAgainstAReplay holds a comparison to two models. If it finds no conflict, doing the same steps afresh at the present
// must show the same and leave the same tree. And it must agree with the cluster's own check, which still has the history.
func TestComparingAgainstAReplay(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	c.WatchCommits()
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		plant(t, c, "a/a=[1]", "a/sub/b=[1]", "b/b=[1]", "sub=[1]")
		tx := beginKept(t, c, dir)
		const verbs = changing + " rm read stat ls walk grep glob"
		steps := drawSteps(t, "me", verbs, 5)
		shown := take(tx, steps...)
		if rapid.Bool().Draw(t, "renews") {
			meddle(t, c)
			tx.Renew()
			more := drawSteps(t, "me", verbs, 2)
			steps, shown = append(steps, more...), append(shown, take(tx, more...)...)
		}
		snapshot := tx.Snapshot()
		// A swap in a directory is refused at once or at the commit, by who has made that. It changed nothing, so the replay leaves it out.
		for i, s := range slices.Backward(slices.Clone(shown)) {
			if strings.HasPrefix(s, "swap") && strings.HasSuffix(s, "is-dir") {
				steps, shown = slices.Delete(steps, i, i+1), slices.Delete(shown, i, i+1)
			}
		}
		check(t, tx.Describe())
		for range rapid.IntRange(1, 2).Draw(t, "commits") {
			meddle(t, c)
		}
		tx = resumed(t, c, dir, tx)
		validated, err := tx.Check()
		if misswapped(tx, err) {
			t.Skip("a swap in a directory")
		}
		check(t, err)
		next, compared, err := tx.RetryByComparing()
		check(t, err)
		defer func() { check(t, next.Discard()) }()
		t.Logf("me %q\nvalidated:%s\ncompared:%s", shown, listed(validated), listed(compared))
		checkAgreement(t, c.At(t.Context(), snapshot), begin(t, c), validated, compared)
		if len(compared) > 0 {
			wantAbort(t, next, conflictPaths(compared))
			return
		}
		replay := begin(t, c)
		if again := take(replay, steps...); !slices.Equal(shown, again) {
			t.Fatalf("no conflict, but the same steps now show %q", again)
		}
		if want, err := scan(replay, "."); err == nil {
			if err := commitSwaps(next); !misswapped(next, err) {
				check(t, err)
				wantTree(t, begin(t, c), want)
			}
		}
	})
}

// meddle commits a few changes at random.
func meddle(t *rapid.T, c *client.Client) {
	other := begin(t, c)
	t.Log(take(other, drawSteps(t, "other", changing, 2)...))
	if err := commitSwaps(other); !misswapped(other, err) {
		check(t, err)
	}
}

// checkAgreement demands that a comparison makes up no conflict, and misses no file whose new content the work would cover or rest on.
func checkAgreement(t *rapid.T, before, now *client.Txn, validated, compared []workspace.Conflict) {
	for _, c := range compared {
		if len(validated) == 0 && c.Why != workspace.Swapped { // whose text may never have been there
			t.Fatalf("the comparison has made up this conflict: %v", c)
		}
		if entry, _, _ := now.Content(c.Path.String()); c.By != (workspace.TxnID{}) && c.By.String() != entry.GetTxn() {
			t.Fatalf("the comparison has made up an author: %v", c)
		}
	}
	for _, c := range validated {
		was, _, _ := before.Content(c.Path.String())
		is, _, _ := now.Content(c.Path.String())
		differs := is.GetKind() == api.Kind_FILE && (!slices.Equal(was.GetHash(), is.Hash) || was.Executable != is.Executable)
		minded := slices.Contains([]workspace.Dependency{workspace.Read, workspace.Absent, workspace.Wrote, workspace.TookTree}, c.Why)
		if differs && minded && !slices.ContainsFunc(compared, func(d workspace.Conflict) bool { return d.Path == c.Path }) {
			t.Fatalf("the comparison has missed this conflict: %v", c)
		}
		if gone := was.GetKind() != api.Kind_NONE && is.GetKind() == api.Kind_NONE; gone && minded && len(compared) == 0 {
			t.Fatalf("the comparison has missed this removal: %v", c)
		}
	}
}

func TestComparing(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	dir := t.TempDir()
	for name, test := range map[string]struct {
		mine, theirs string
		// If set, a retry comes between theirs and these, and the agent is given all its conflicts.
		later string
		want  string
	}{
		"a read":                      {mine: "read a/x", theirs: "put a/x 2", want: "a/x: modified by them after you read it"},
		"the same bytes":              {mine: "read a/x; put a/x 3", theirs: "put a/x 1"},
		"the mode":                    {mine: "stat a/x", theirs: "chmod+x a/x", want: "a/x: modified by them after you read it"},
		"a blind write":               {mine: "put a/x 3", theirs: "put a/x 2", want: "a/x: modified by them after you wrote it"},
		"no author of a removal":      {mine: "read a/x", theirs: "rm a/x", want: "a/x: deleted after you read it"},
		"no author of a creation":     {mine: "stat a/y", theirs: "put a/y 2", want: "a/y: created after you found it absent"},
		"a listing":                   {mine: "ls a", theirs: "put a/y 2", want: "a: changed after you listed it"},
		"an edit in a listing":        {mine: "ls a; walk a", theirs: "put a/x 2"},
		"a search":                    {mine: "grep 1 a", theirs: "put a/y 1", want: `a: changed after you searched a for "1"`},
		"no new match":                {mine: "grep 1 a", theirs: "put a/y 2"},
		"an empty directory, removed": {mine: "rm-r a", theirs: "mkdir a/d", want: "a/d: changed after you removed or renamed a"},
		"a removal under a rename":    {mine: "mv a b", theirs: "rm a/x", want: "a: changed after you removed or renamed it"},
		"a move out of a removal":     {mine: "rm-r a", theirs: "mv a/x b", want: "a: changed after you removed or renamed it"},
		"a rename, retried":           {mine: "mv a b", theirs: "put c 1", later: "put c 2"},
		"a swap that did not apply":   {mine: "swap a/x 2 3; grep 1 a/x; drop a/x", theirs: "put a/y 2"},
		"an append":                   {mine: "append a/x 3", theirs: "append a/x 2"},
		"a change that is undone":     {mine: "read a/x", theirs: "put a/x 2", later: "put a/x 1", want: "a/x: changed after you read it"},
		"a name that comes and goes":  {mine: "ls a", theirs: "put a/y 2", later: "rm a/y", want: "a: may have changed after you listed it"},
		"what is set aside":           {mine: "rm-r a", theirs: "put a/x 2", later: "put a/y 3", want: "a/y: changed after you removed or renamed a"},
	} {
		t.Run(name, func(t *testing.T) {
			plant(t, c, "a/x=1")
			tx := beginKept(t, c, dir)
			take(tx, strings.Split(test.mine, "; ")...)
			others(t, c, test.theirs)
			if test.later != "" {
				next, conflicts, err := tx.Retry()
				check(t, err)
				for _, conflict := range conflicts {
					check(t, next.Given(client.View{Kind: client.Diff, Path: conflict.Path}))
				}
				others(t, c, test.later)
				tx = next
			}
			next, _, err := resumed(t, c, dir, tx).RetryByComparing()
			check(t, err)
			var got []string
			for _, conflict := range resumed(t, c, dir, next).Ungiven() {
				got = append(got, strings.Replace(conflict.String(), conflict.By.String(), "them", 1))
			}
			if len(got) > 0 && got[len(got)-1] != test.want || len(got) == 0 && test.want != "" {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestComparingResultsOfManyPages(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	dir := t.TempDir()
	plant(t, c, "a/x=1", "a/b/x=1", "a/sub/x=1", "b/x=1", "c/x=1") // each on a shard of its own
	tx := beginKept(t, c, dir)
	take(tx, "walk .", "grep 1 .", "scan a")
	next, conflicts, err := resumed(t, c, dir, tx).RetryByComparing()
	if check(t, err); len(conflicts) > 0 {
		t.Fatalf("nothing has changed, and yet:%s", listed(conflicts))
	}
	others(t, c, "put c/y 1")
	if _, conflicts, err = next.RetryByComparing(); err != nil || len(conflicts) != 2 {
		t.Fatalf("the walk and the search have changed on their last pages, but got %v%s", err, listed(conflicts))
	}
}

func TestAStatDoesNotShowWhatHasGoneFromUnderADirectory(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "a/sub/x=1", "a/sub/y=1")
	tx := beginKept(t, c, t.TempDir())
	take(tx, "mv a b")
	others(t, c, "rm a/sub/x")
	tx, _, err := tx.RetryByComparing()
	check(t, err)
	take(tx, "given content a", "given listing a")
	wantError(t, tx.Rename("a", "b"), workspace.Conflicted)
	take(tx, "given subtree a")
	check(t, tx.Rename("a", "b"))
	commit(t, tx)
}
