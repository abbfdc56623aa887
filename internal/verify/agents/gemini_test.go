package agents_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestGemini(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*world){
		"halted":         geminiHalted,
		"glob-output":    geminiGlobOutput,
		"what-it-relies": geminiRelies,
		"users-hooks":    geminiUsersHooks,
		"cut-notice":     geminiCutNotice,
		"no-ripgrep":     geminiWithoutRipgrep,
		"untrusted":      geminiUntrusted,
	} {
		t.Run(name, func(t *testing.T) { scenario(newWorld(t, agents.Gemini)) })
	}
}

func geminiGlob(pattern, dir string) agents.Step {
	return agents.Tool("glob", map[string]any{"pattern": pattern, "dir_path": dir})
}

// geminiGlobOutput compares the glob tool under mews with the same on a disk. All the calls run at once, beside a listing.
func geminiGlobOutput(w *world) {
	files := maps.Clone(project)
	for name := range strings.FieldsSeq("A.go .hid/b.go Src/c.GO src/x/y/d.go src/x/e.md lib/f.go lib/sub/g.ts lib/[id]/h.ts lib/{t}/i.ts lib/é/j.go node_modules/k.go gone.go") {
		files[name] = "text\n"
	}
	links := map[string]string{"src/to-lib": "../lib", "l.go": "A.go"}
	steps := []agents.Step{agents.Tool("list_directory", map[string]any{"dir_path": "lib"})}
	for pattern := range strings.FieldsSeq(`**/*.go * ** *.GO src/**/*.go SRC/* ./lib/** */*.go **/sub/*.ts src/to-lib/*.go **/*.{go,md} {src,lib/sub}/**/*.ts
		**/[a-d].go **/?.log lib/[id]/h.ts lib/{t}/*.ts **/*.@(md|ts) **/[!a].go lib/../*.go **/é/* absent/** **/*.none **/x/** src/**.go **/{e,{f,g}}.*`) {
		steps = append(steps, geminiGlob(pattern, "."))
	}
	steps = append(steps, geminiGlob("**/*.go", "src"), geminiGlob("*", "lib/[id]"), geminiGlob("**", "src/to-lib"),
		agents.Tool("glob", map[string]any{"pattern": "**/*.{log,GO}", "case_sensitive": true, "respect_git_ignore": false}))
	results := func(s *session) (sorted [][]string) {
		turn := s.do(agents.Shell("rm gone.go && mkdir new out.log && touch new/m.go src/n.log out.log/o.go && pwd -P"))
		dir := regexp.MustCompile(`Output: (\S+)`).FindStringSubmatch(turn.News)[1]
		for _, result := range s.do(steps...).Results {
			sorted = append(sorted, slices.Sorted(strings.Lines(strings.ReplaceAll(result, dir, "")))) // the order is that of the files' times
		}
		s.finish()
		return sorted
	}

	w.commit(files)
	disk := w.TempDir()
	files[".git/HEAD"] = "ref: refs/heads/main\n"
	check(w.T, agents.WriteFiles(disk, files))
	for name, target := range links {
		check(w.T, errors.Join(os.Symlink(target, filepath.Join(disk, name)), w.client.Transact(w.Context(), func(_ context.Context, tx *client.Txn) error {
			return tx.Symlink(target, path.Join(w.dir, name))
		})))
	}
	got, want := results(w.run()), results(start(w.T, agents.Options{CLI: w.cli, Dir: disk}))
	if len(got) != len(steps) || len(want) != len(steps) {
		w.Fatalf("%d calls had %d results, and %d on a disk", len(steps), len(got), len(want))
	}
	for i := range want {
		if !slices.Equal(got[i], want[i]) {
			w.Errorf("call %d returned\n%q\nand on a disk\n%q", i, got[i], want[i])
		}
	}
}

// geminiRelies shows that searches are relied on by their results, and the listing that starts the conversation by its names.
func geminiRelies(w *world) {
	w.commit(map[string]string{"src/deep/a.go": "a\nneedle\n", "src/deep/b.txt": "b\n", "listed.dat": "text\n"})
	w.fillListing()
	s := w.run()
	w.tells(s.do(geminiGlob("SRC/**/*.go", "."), geminiGlob("**/*.md", "."), agents.Tool("grep_search", map[string]any{"pattern": "needle", "names_only": true})), "deep/a.go")
	w.commit(map[string]string{"src/deep/a.go": "edited\nneedle\n", "src/deep/b.txt": "", "src/deep/er/c.txt": "c\n", "listed.dat": "edited\n"})
	w.hearsNothing(s.do(idle))
	w.commit(map[string]string{"src/deep/er/D.GO": "d\n", "listed.txt": "new\n"})
	w.tells(s.do(idle), "src/deep/er/D.GO", "listed.txt")

	// Each of these changes what the tool has printed, and nothing else that the task has seen.
	w.commit(map[string]string{"src/deep/er/gone.ts": "a\n", "src/deep/er/dir.ts": "b\n", "src/deep/er/ignored.ts": "c\n"})
	w.tells(s.do(geminiGlob("**/*.ts", "src")), "gone.ts", "dir.ts", "ignored.ts")
	w.commit(map[string]string{"src/deep/er/gone.ts": ""})
	w.tells(s.do(idle), "gone.ts")
	check(w.T, w.client.Transact(w.Context(), func(_ context.Context, tx *client.Txn) error {
		name := path.Join(w.dir, "src/deep/er/dir.ts")
		return errors.Join(tx.Remove(name), tx.MkdirAll(name))
	}))
	w.tells(s.do(idle), "dir.ts")
	w.commit(map[string]string{"src/deep/er/.gitignore": "ignored.ts\n"})
	w.tells(s.do(idle), "er/.gitignore")
	w.lands(s)
}

// geminiWithoutRipgrep has the grep tool that Gemini falls back on, which runs git grep.
func geminiWithoutRipgrep(w *world) {
	w.commit(map[string]string{".gemini/settings.json": `{"tools": {"useRipgrep": false}}`})
	s := w.run()
	w.tells(s.do(agents.Grep("frobni+cate", ".")), "call frobnicate")
	w.change("src/limit.txt", "%s\n")
	w.hearsNothing(s.do(idle))
	word := w.change("src/limit.txt", "frobnicate %s\n")
	w.tells(s.do(idle), word)
	w.lands(s)
}

// geminiHook gives the project a hook. It also turns the detection of loops back on.
func (w *world) geminiHook(event, command string) {
	const settings = `{"model": {"disableLoopDetection": false}, "hooks": {%q: [{"hooks": [{"type": "command", "command": %q}]}]}}`
	w.commit(map[string]string{".gemini/settings.json": fmt.Sprintf(settings, event, command)})
}

// geminiUsersHooks shows that nothing lands until the user's own hook lets the model stop, and that what the hook wrote lands too.
func geminiUsersHooks(w *world) {
	w.geminiHook("AfterAgent", `if [ -e more.txt ]; then echo tidy >hook.txt; else echo '{"decision": "deny", "reason": "Not yet."}'; fi`)
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	for range 4 {
		s.do(idle)
	}
	w.tells(s.do(idle), "loop detected") // so that the stop ends a turn within a turn, and the hook runs after the outer one
	w.tells(s.stop(), "Not yet.")
	w.holds("out.txt", "")
	s.do(agents.Write("more.txt", "mine\n"))
	w.lands(s)
	w.holds("hook.txt", "tidy\n")
}

func geminiCutNotice(w *world) {
	w.geminiHook("BeforeModel", `sed 's/secret [a-z0-9]*//g; s/^/{"hookSpecificOutput": /; s/$/}/'`)
	cutNoticeIsNotHeard(w, w.run())
}

// geminiUntrusted shows that mews does not make Gemini trust a folder, in which it would run the tree's hooks.
func geminiUntrusted(w *world) {
	w.geminiHook("SessionStart", "touch "+w.tmp+"/project")
	s, err := agents.Start(w.Context(), w.options(agents.Options{Bin: bin, Home: w.TempDir(), Env: []string{"GEMINI_CLI_TRUST_WORKSPACE="}}))
	check(w.T, err)
	if turn, err := s.Next(), s.Wait(); turn != nil || err == nil || !strings.Contains(s.Output(), "trusted") {
		w.Errorf("it should have refused the folder, but ended with %v, and printed:\n%s", err, s.Output())
	}
	if _, err := os.Stat(w.tmp + "/project"); err == nil {
		w.Error("the tree's hook ran")
	}
}

// geminiHalted has Gemini give up on a model that is half way through its task.
func geminiHalted(w *world) {
	w.commit(map[string]string{".gemini/settings.json": `{"model": {"disableLoopDetection": false}}`})
	s := w.run()
	s.do(agents.Write("first-half.txt", "written\n"))
	for turns := 0; s.Do(idle) != nil; turns++ {
		if turns > 30 {
			w.Fatal("the model was never halted")
		}
	}
	if s.Wait() == nil || !strings.Contains(s.Output(), "before its model had finished") {
		w.Fatal("the run did not fail")
	}
	w.holds("first-half.txt", "")
}
