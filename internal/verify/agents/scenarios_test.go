package agents_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// In each scenario the script is the whole conversation. A turn more or fewer than it has fails it.
var scenarios = map[string]func(*world){
	"unrelated-commits":  amongUnrelatedCommits,
	"file-read":          conflictOver(agents.Read("src/limit.txt"), "src/limit.txt", "limit is %s\n"),
	"search-result":      conflictOver(agents.Grep("frobnicate", "."), "lib/new.txt", "call frobnicate %s\n"),
	"search-context":     conflictOver(agents.Shell("rg -C1 frobnicate ."), "lib/new.txt", "call frobnicate\n%s\n"),
	"read-by-tests":      conflictOver(agents.Shell("sh tests/run.sh >/dev/null"), "tests/want.txt", "pass %s\n"),
	"edited-by-both":     editedByBoth,
	"read-write-at-once": readAndWriteAtOnce,
	"large-diff":         largeDiff,
	"lesser-call":        lesserCall,
	"model-fails":        modelFails,
	"piped-and-resumed":  pipedAndResumed,
	"git":                usesGit,
	"verify":             verify,
	"other-hooks":        otherHooks,
	"hooks-killed-once":  hooksKilledOnce,
}

func TestScenarios(t *testing.T) {
	table := sabotage()
	maps.Copy(table, scenarios)
	for _, cli := range agents.All {
		t.Run(cli.Name, func(t *testing.T) {
			t.Parallel()
			for name, scenario := range table {
				t.Run(name, func(t *testing.T) { scenario(newWorld(t, cli)) })
			}
		})
	}
}

// idle is a call that reads nothing.
var idle = agents.Shell("true")

// amongUnrelatedCommits does an ordinary task, while every file that it has no use for is rewritten, and others come and go.
func amongUnrelatedCommits(w *world) {
	planted, files := token(), map[string]string{}
	for i := range 200 {
		files[fmt.Sprintf("other/%d/%s-%d.dat", i%10, planted, i)] = "filler\n"
	}
	w.commit(files)
	if w.cli == agents.Gemini { // for any other, the filler could hide a listing that was cut short
		w.fillListing()
	}
	stir := func(round int) error {
		next := map[string]string{fmt.Sprintf("other/%d/%s-new%d.dat", round%10, planted, round): "new\n"}
		for name := range files {
			next[name] = token() + "\n"
		}
		return w.tryCommit(next)
	}
	stop, writer := make(chan struct{}), sync.WaitGroup{}
	writer.Go(func() {
		for round, tick := 0, time.Tick(200*time.Millisecond); ; round++ {
			if err := stir(round); err != nil {
				w.Error(err)
			}
			select {
			case <-tick:
			case <-stop:
				return
			}
		}
	})
	defer writer.Wait()
	defer close(stop)

	s := w.run()
	w.tells(s.do(agents.Grep("frobni+cate", ".")), "caller.txt")
	w.tells(s.do(agents.Glob("ma*.txt")), "main.txt")
	w.tells(s.do(agents.Read("src/main.txt")), "last")
	s.do(agents.Edit("src/main.txt", "first", "mine"))
	w.tells(s.do(agents.Shell("sh tests/run.sh | tee tests.log")), "tests: pass")
	w.tells(s.do(agents.Shell("git status --short")), "M src/main.txt")
	w.tells(s.do(agents.Shell("git diff")), "-first\n+mine\n")
	for i := range 10 {
		w.change(fmt.Sprintf("other/%d/%s-last.dat", i, planted), "%s\n")
	}
	w.lands(s)
	w.holds("src/main.txt", strings.Replace(project["src/main.txt"], "first", "mine", 1))
	w.holds("tests.log", "")
	if s.Sent(planted) {
		w.Error("the model was given the name of a file that the task had no use for")
	}
}

// conflictOver has the rival change what a step has learned: once between calls, and once as the model decides to stop.
func conflictOver(learn agents.Step, name, text string) func(*world) {
	return func(w *world) {
		s := w.run()
		s.do(learn)
		first := w.change(name, text)
		w.tells(s.do(agents.Write("early.txt", "kept\n")), first, name, rival)

		second := w.change(name, text)
		w.tells(s.stop(), second, name, rival)
		w.holds("early.txt", "")
		s.do(agents.Write("late.txt", second+"\n"))
		w.lands(s)
		w.holds("early.txt", "kept\n")
		w.holds("late.txt", second+"\n")
	}
}

// theirs is src/main.txt, changed so far from its first line that git would merge the two.
var theirs = strings.Replace(project["src/main.txt"], "last", "%s", 1)

func editedByBoth(w *world) {
	s := w.run()
	s.do(agents.Read("src/main.txt"))
	s.do(agents.Edit("src/main.txt", "first", "mine"))
	word := w.change("src/main.txt", theirs)
	w.tells(s.do(idle), word, rival)

	w.tells(s.stop(), "src/main.txt") // to have heard is not enough: it has yet to write the file again
	w.holds("src/main.txt", fmt.Sprintf(theirs, word))
	if turn := s.do(agents.Shell("head -n 1 src/main.txt | tr a-z A-Z"), agents.Read("src/main.txt")); !strings.Contains(turn.News, "FIRST") {
		w.Fatal("the two changes were merged")
	}
	s.do(agents.Edit("src/main.txt", "first", "mine"))
	w.lands(s)
	w.holds("src/main.txt", strings.Replace(fmt.Sprintf(theirs, word), "first", "mine", 1))
}

// readAndWriteAtOnce has a write come after the news has been sent and the file read, but from a model that has seen neither.
func readAndWriteAtOnce(w *world) {
	s := w.run()
	s.do(agents.Read("src/main.txt"))
	word := w.change("src/main.txt", theirs)
	s.do(agents.Read("src/main.txt"), agents.Write("src/main.txt", strings.Replace(project["src/main.txt"], "first", "mine", 1)))
	want := fmt.Sprintf(theirs, word)
	if s.Stop() != nil { // or else the write must have been refused
		w.holds("src/main.txt", want)
		want = strings.Replace(want, "first", "mine", 1)
		s.do(agents.Read("src/main.txt"))
		s.do(agents.Write("src/main.txt", want))
	}
	w.lands(s)
	w.holds("src/main.txt", want)
	if !s.Sent(word) {
		w.Error("the model never heard of the change")
	}
}

var large = strings.Repeat("a line of no great interest\n", 20_000) + "limit is %s\n"

// largeDiff is a change that no hook has room for. Only running the command again clears it.
func largeDiff(w *world) {
	const command = "tail -n 1 src/limit.txt"
	s := w.run()
	s.do(agents.Shell(command))
	word := w.change("src/limit.txt", large)
	w.tells(s.do(agents.Write("out.txt", "mine\n")), command, rival)
	w.tells(s.stop(), command)
	w.holds("out.txt", "")
	w.tells(s.do(agents.Shell(command)), word)
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// verify has the rival commit between a run of --verify and the commit, and so change a file that nothing else has read.
func verify(w *world) {
	script := fmt.Sprintf(`sh tests/run.sh && cd %s && echo run >>runs && if [ -e next ]; then MEWS_TXN= ./mews put /%s/tests/want.txt <next && rm next; fi`, w.tmp, w.dir)
	s := w.run("--verify", script)
	s.do(agents.Write("out.txt", "mine\n"))

	broken := token()
	check(w.T, agents.WriteFiles(w.tmp, map[string]string{"next": broken + "\n"}))
	w.tells(s.stop(), "tests: "+broken)
	w.holds("out.txt", "")
	s.do(agents.Write("fix.txt", "fixed\n"))

	check(w.T, agents.WriteFiles(w.tmp, map[string]string{"next": "pass again\n", "runs": ""}))
	w.lands(s)
	w.holds("fix.txt", "fixed\n")
	if runs, _ := os.ReadFile(filepath.Join(w.tmp, "runs")); string(runs) != "run\nrun\n" {
		w.Errorf("the runs of --verify at the last stop were %q, want one before the harmless change and one after", runs)
	}
}

// otherHooks shows that the user's hook runs, and that one in the tree runs only if it would without mews.
func otherHooks(w *world) {
	work := func(s *session) (ran []string) {
		s.do(idle)
		s.do(idle) // some CLIs do not wait for a hook before they exit
		s.finish()
		for _, name := range []string{"user", "project"} {
			if os.Remove(filepath.Join(w.tmp, name)) == nil {
				ran = append(ran, name+"'s hook")
			}
		}
		return append(ran, s.Reconfigured()...)
	}
	files, hook := agents.ProjectHooks("touch "+w.tmp+"/project"), "touch "+w.tmp+"/user"
	w.commit(files)
	with := work(w.runWith(agents.Options{Hook: hook}))

	dir := w.TempDir()
	files[".git/HEAD"] = "ref: refs/heads/main\n"
	check(w.T, agents.WriteFiles(dir, files))
	without := work(start(w.T, agents.Options{CLI: w.cli, Dir: dir, Hook: hook}))
	if !slices.Contains(with, "user's hook") || slices.ContainsFunc(with, func(s string) bool { return !slices.Contains(without, s) }) {
		w.Errorf("these ran or were changed: %q under mews, and %q without it", with, without)
	}
}
