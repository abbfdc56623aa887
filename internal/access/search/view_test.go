package search_test

import (
	"fmt"
	"os/exec"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/workspace"
)

var smallTree = []change{
	{"", "app/main.go", "package app\nlib.Dial()\nreturn\n"}, {"", "app/main_test.go", "ok\n"}, {"", "lib/net.go", "func Dial() {}\n"},
	{"", "lib/log.go", "func Log() {}\n"}, {"", "lib/gen/net.py", "Dial\n"}, {"", "node_modules/x/i.js", "x\n"}, {"", ".gitignore", "gen\n*.o\n"},
}

// script runs in a shell whose rg is Codex's, and whose claude is Claude Code under the name that comes first.
func script(t *testing.T, text string) invocation {
	all := tools(t)
	prelude := fmt.Sprintf(`PATH=%q:$PATH; claude() { (exec -a $1 %q "${@:2}"); }; `, path.Dir(all[2].exe), all[3].exe)
	return invocation{tool: tool{"bash", []string{"bash", "-c", prelude + text}}, locale: "C.UTF-8"}
}

// TestWhatASearchMinds gives each search a commit that must not conflict with it, and then one that must.
func TestWhatASearchMinds(t *testing.T) {
	write := func(path, text string) change { return change{"", path, text} }
	moved, edited := write("app/main.go", "\npackage app\nlib.Dial()\nreturn\n"), write("app/main.go", "package app\nlib.Dial()\nexit\n")
	used := func(path string) change { return write(path, "Dial\n") }
	const claudeGrep = `claude rg --no-config --hidden --no-follow --no-follow-any --glob '!.git' --glob '!.svn' --max-columns 500 `
	w := newWorld(t)
	for _, c := range []struct {
		command       string
		spared, minds change
	}{
		{`rg Dial`, moved, used("lib/log.go")},
		{`rg -n Dial`, edited, moved},
		{`rg -l '\bDial\b'`, write("lib/net.go", "Dial()\n"), write("lib/net.go", "Dialer\n")},
		{`rg -C1 Dial`, write("lib/log.go", ""), edited},
		{`rg nothing; test $? = 1`, edited, write("new", "nothing\n")},
		{`rg -t go Dial`, used("a.py"), used("a.go")},
		{`rg Dial -g '*.go' -g '!*_test.go' app lib`, used("app/main_test.go"), used("lib/log.go")},
		{`rg Dial .`, write("node_modules/.ignore", "x\n"), write("lib/.ignore", "net.go\n")},
		{`rg --files -g 'lib/**'`, write("lib/log.go", "x"), used("lib/new")},
		{`echo '--glob=*.go' > ../rc; RIPGREP_CONFIG_PATH=$(realpath ../rc) rg dial --ignore-case`, used("a.py"), used("a.go")},
		{`echo --smart-case > ../rc; RIPGREP_CONFIG_PATH=$(realpath ../rc) rg dial`, edited, used("a.py")},
		{`rg --type-add 'go:*.py' -t go --ignore-file .gitignore Dial`, edited, used("a.py")},
		{`rg -U 'Dial\(\)\nreturn'`, write("lib/log.go", ""), edited},
		{claudeGrep + `-l --null Dial .`, moved, used("lib/log.go")},
		{claudeGrep + `--json -n Dial --type go .`, write("lib/log.go", ""), moved},
		{`claude rg --no-config --files --null --glob '**/*.go' --no-ignore --hidden --no-follow-any --sort=modified .`, edited, used("a.go")},
		{`claude ugrep -G --ignore-files --hidden -I --encoding=UTF-8 --exclude-dir=.git -rn 'Dial\|Log' .`, edited, moved},
		{`claude bfs -S dfs -regextype findutils-default . -name '*.go'`, edited, used("a.go")},
		{`rg --json --ignore-case --regexp dial --glob '!**/node_modules/**' --glob '!*.log' --threads 4 $PWD`, used("node_modules/x/i.js"), used("a")},
		{`rg --no-config --json --hidden --no-messages '--glob=*.go' '--glob=!**/.git/**' -- Dial .`, used("a.py"), used("a.go")},
		{`egrep -r 'Dial|Log' --exclude-dir=node_modules`, used("node_modules/x/i.js"), used("a")},
		{`grep -rnT Dial`, write("lib/log.go", ""), write("lib/net.go", "func Dial() {}\n"+strings.Repeat("\n", 100))},
		{`grep -r Dial`, write("a.bin", "\x00"), write("b.bin", "\x00Dial")},
		{`grep -rI Dial`, write("a.bin", "\x00Dial"), write("lib/net.go", "func Dial() {}\n\x00")},
		{`find . -name node_modules -prune -o -type f -print`, used("node_modules/y"), used("lib/y")},
		{`find . -name '*.js' -not -path '*/node_modules/*'`, used("node_modules/y.js"), used("lib/y.js")},
		{`find . -maxdepth 2 -type d`, used("lib/gen/sub/y"), used("lib/sub/y")},
		{`find app lib -maxdepth 1`, used("lib/gen/y"), used("lib/y")},
		{`find . -name 'net.*' -size +0`, edited, write("lib/net.go", "")},
		{`find lib -name net.go -exec cat {} +`, write("lib/log.go", ""), write("lib/net.go", "")},
	} {
		t.Run(c.command, func(t *testing.T) {
			w := &world{T: t, client: w.client, options: w.options, home: w.home, cache: w.cache}
			w.reset(smallTree)
			k := w.mounted(nil, func(root string) {
				if got := script(t, c.command).run(t, root); got.exit != 0 || got.stderr != "" {
					t.Fatalf("exit %d: %s", got.exit, got.stderr)
				}
			})
			if w.commit(c.spared); !k.understood || len(k.conflicts(t)) > 0 {
				t.Fatalf("understood: %v; conflicts: %v", k.understood, k.conflicts(t))
			}
			if w.commit(c.minds); len(k.conflicts(t)) == 0 {
				t.Errorf("no conflict with %q", c.minds)
			}
		})
	}
}

// reset leaves the tree with only some files.
func (w *world) reset(tree []change) {
	tx, err := w.client.Begin(w.Context())
	must(w, err)
	entries, err := tx.ReadDir(".")
	must(w, err)
	var removals []change
	for _, e := range entries {
		removals = append(removals, change{"remove", e.Name(), ""})
	}
	w.commit(removals...)
	w.commit(tree...)
}

func (w *world) prints(root, command, want string) {
	w.Helper()
	if got := script(w.T, command+` | tr '\n' ' '`).run(w.T, root); got.stdout+got.stderr != want+" " {
		w.Errorf("%s printed %q, %q; want %q", command, got.stdout, got.stderr, want)
	}
}

func TestSortingByTimePutsOnlyTheTasksOwnEditsLast(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"c", "a", "d", "b"} {
		w.commit(change{"", name, "1"})
	}
	w.mounted(nil, func(root string) {
		w.prints(root, "echo 1 > a; rg -l --sort=modified 1", "b c d a")
		w.prints(root, "rg --files --sort=modified", "b c d a")
	})
}

func TestASearchFindsWhatIsLocalOrStillBeingWritten(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	w.mounted(nil, func(root string) {
		w.prints(root, `mkdir -p a/b; echo pin > a/b/x.o
			coproc python3 -uc 'f = open("log", "wb", 0); f.write(b"pin"); print(); open(0).read()'
			read -u ${COPROC[0]}; grep -rl pin | sort`, "a/b/x.o log")
	})
}

func TestASearchFindsWhatAnEarlierTaskLeftInTheLocalLayer(t *testing.T) {
	w := newWorld(t)
	w.layer = w.home + "/layer"
	w.commit(append(smallTree, change{"", "a/b/c", ""})...)
	w.mounted(nil, func(root string) { w.prints(root, "echo pin > a/b/x.o; echo made", "made") })
	w.mounted(nil, func(root string) { w.prints(root, "grep -rl pin", "a/b/x.o") })
}

// A search for names is shown files with nothing in them.
func TestNoOtherProcessIsShownASketch(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	const sketch = "rg --files --sort=modified > /dev/null; "
	k := w.mounted(nil, func(root string) {
		w.prints(root, sketch+"grep -rl Log", "lib/log.go")
		w.prints(root, sketch+"wc -c < lib/net.go", "15")
		w.prints(root, sketch+"find app -name main.go -printf '%s\\n'", "30")
		w.prints(root, `find . -name x -exec rm -r {} \; 2>&1 | grep -c 'No such'`, "1")
	})
	if w.commit(change{"", "lib/net.go", ""}); len(k.conflicts(t)) == 0 {
		t.Error("the read of a file that had been sketched is not relied on")
	}
}

func TestAFileThatIsNoConfigurationStaysOutOfTheQuery(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	k := w.mounted(nil, func(root string) {
		w.prints(root, "echo Log > ../secret; RIPGREP_CONFIG_PATH=$(realpath ../secret) rg -l .", "./lib/log.go")
	})
	if k.understood {
		t.Error("the file's text was searched for")
	}
}

// Each search moves the snapshot on under the others, past changes to the very files that they are reading.
func TestSearchesAtOnceBesideCommitsToTheirFiles(t *testing.T) {
	w := newWorld(t)
	rewrite := func(round int) {
		var files []change
		for i := range 40 {
			files = append(files, change{"", fmt.Sprintf("d%d/f%d", i%5, i), strings.Repeat("~", round%50) + "\npin\n" + strconv.Itoa(round)})
		}
		w.commit(files...)
	}
	rewrite(0)
	var writer sync.WaitGroup
	var done atomic.Bool
	writer.Go(func() {
		for round := 1; !done.Load(); round++ {
			rewrite(round)
		}
	})
	defer writer.Wait()
	defer done.Store(true)
	k := w.mounted(nil, func(root string) {
		w.prints(root, `again() { for i in {1..15}; do "$@" 2>&1; done | sed 's/.*f[0-9]*:2:pin$/ok/;s/.*f[0-9]*$/ok/' | sort | uniq -c | xargs; }
			(again rg -n pin & again rg -n pin . & again grep -rn pin & again find . -type f & wait) | sort -u`, "600 ok")
	})
	if conflicts := k.conflicts(t); len(conflicts) > 0 {
		t.Errorf("conflicts: %v", conflicts)
	}
}

func TestManyDirectoriesKeepTheirIgnoreFiles(t *testing.T) {
	w := newWorld(t)
	tree := []change{{"", "d7/.ignore", "f\n"}}
	for i := range 150 {
		tree = append(tree, change{"", fmt.Sprintf("d%d/f", i), "pin\n"})
	}
	w.commit(tree...)
	k := w.mounted(nil, func(root string) { w.prints(root, "rg -j2 -l pin | wc -l", "149") })
	if w.commit(change{"", "d8/.ignore", "f\n"}); len(k.conflicts(t)) != 1 {
		t.Errorf("conflicts: %v", k.conflicts(t))
	}
}

func TestPastTheLimitOnSearchesTheTreeIsRead(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	w.options = nil // to follow, each search would validate all those before it
	w.before = func(k *task) {
		for i := range workspace.MaxSearches {
			must(t, k.Glob(fmt.Sprint(i), nil))
		}
	}
	k := w.mounted(nil, func(root string) { w.prints(root, "grep -rl Log", "lib/log.go") })
	if w.commit(change{"", "app/main_test.go", "Log"}); k.understood || len(k.conflicts(t)) != 1 {
		t.Errorf("understood: %v; conflicts: %v", k.understood, k.conflicts(t))
	}
}

// A type leaves out the extensions that the table gives to others, so it must have all of those that are its own.
func TestTypesAgreeWithRipgrep(t *testing.T) {
	for _, tool := range tools(t) {
		if tool.name() != "rg" {
			continue
		}
		cmd := exec.Command(tool.exe, "--type-list")
		cmd.Args[0] = "rg"
		list, err := cmd.Output()
		must(t, err)
		for line := range strings.Lines(string(list)) {
			name, globs, _ := strings.Cut(strings.TrimSpace(line), ": ")
			own := search.Extensions[name]
			for _, others := range search.Extensions {
				for extension := range strings.FieldsSeq(others) {
					for glob := range strings.SplitSeq(globs, ", ") {
						suffix := glob[max(strings.LastIndexByte(glob, '.'), 0):]
						if has, _ := path.Match(suffix, "."+extension); has && own != "" && !strings.Contains(" "+own+" ", " "+extension+" ") {
							t.Errorf("in %s, the type %s has %s", tool.exe, name, glob)
						}
					}
				}
			}
		}
	}
}
