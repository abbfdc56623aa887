package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
)

var (
	gitInvocations = flag.Int("git-invocations", 60, "how many random invocations of git to compare with the real one")
	gitSeed        = flag.Uint64("git-seed", 1, "the seed of the first round of those")
)

// Each round plays random edits and git commands in a real repository, and then the same in a mount. They must print
// the same and exit the same, and leave the same files. No status may add to what the transaction relies on.
func TestGitPrintsWhatTheRealOneDoes(t *testing.T) {
	const perRound = 40
	cluster := startForGit(t)
	for round := range (*gitInvocations + perRound - 1) / perRound {
		seed := *gitSeed + uint64(round)
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			g := newGitGame(t, cluster, seed)
			for range perRound {
				for g.IntN(5) < 3 {
					g.play("{ " + g.oneOf(randomEdits...) + "; } 2> /dev/null")
				}
				g.playGit(g.oneOf(randomGit...))
			}
			g.play(`find . -name .git -prune -o -type f -printf '%p %m\n' -exec cksum {} \; -o -type l -printf '%p %l\n' | sort`)
			g.compare()
		})
	}
}

// These are for expandRandomly.
var (
	randomEdits = []string{
		"echo LINE >> FILE", "echo LINE >> FILE", "sed -i '/DIGIT$/s/^/LINE /' FILE", "sed -i DIGIT'd' FILE", "seq DIGIT 30 > FILE", "printf LINE > FILE",
		"rm FILE", "rm -r DIR", "mv -T FILE FILE", "mv -T DIR DIR", "cp FILE FILE", "chmod +x FILE", "chmod -x FILE", "ln -sfn b.txt FILE",
		"d=DIR/fresh; mkdir -p $d && seq DIGIT > $d/NAME", "mkdir DIR", "printf 'a\\0LINE' > FILE", "echo LINE > x.o", "rm -r DIR && echo LINE > lib",
	}
	randomGit = []string{
		"status", "status [-s] [-b] [-uall] [SPEC]", "status --porcelain=v2 [-b] [-z]", "status --porcelain [-uno]", "status -v",
		"diff [STYLE]", "diff [--cached] [STYLE] [--] SPEC", "diff [--staged] [STYLE] REV [-- SPEC]", "diff --cached [STYLE]", "diff HEAD [STYLE]", "diff-index --name-status HEAD",
		"ls-files [-z] [SPEC]", "ls-files -s SPEC", "ls-files [-c] [-m] [-d] -o --exclude-standard [SPEC]", "ls-files --error-unmatch SPEC",
		"add [-v] SPEC [SPEC]", "add -A", "add .", "add -u [SPEC]", "add -N SPEC", "add -n SPEC",
		"rm [-r] [-f] [--cached] SPEC", "mv [-v] [-f] FILE FILE", "mv FILE [FILE] DIR", "mv DIR DIR",
		"restore [--staged] [--worktree] SPEC", "restore --source=REV SPEC", "checkout [REV] -- SPEC", "checkout SPEC",
		"reset [-q] [HEAD] [-- SPEC]", "reset --hard", "reset MODE REV", "clean -f [-d] [-n] [SPEC]",
		"stash", "stash [push] [-u] [-k] [-m LINE]", "stash push -- SPEC", "stash pop [--index]", "stash pop", "stash apply [1]", "stash list", "stash show [-p]", "stash drop",
		"commit [-a] -m LINE", "commit -am LINE", "commit -m LINE SPEC", "commit $AMEND -am LINE",
		"grep [-n] [GREP] PATTERN [-- SPEC]", "grep [-i] [GREP] -e PATTERN [-e PATTERN] [REV] [-- SPEC]", "grep [GREP] PATTERN DIR",
		"rev-parse QUERY", "branch [--show-current]", "check-ignore [-v] x.o FILE", "show :FILE", "diff SPEC | git apply -R [--stat]",
	}
	gitWords = map[string][]string{
		"FILE":    {"a.go", "b.txt", "'c d.txt'", "é.txt", "run.sh", "new.txt", "src/main.go", "src/util.go", "src/new.go", "src/deep/x.go", "lib/one.py", "doc/a.md", "main.go", "kept.o"},
		"DIR":     {"src", "src/deep", "lib", "doc", "pkg"},
		"NAME":    {"n.txt", "n.go", "n.o"},
		"SPEC":    {"FILE", "FILE", "FILE", "DIR", "DIR/", ".", "'*.go'", "'src/*'", ":/", `"$TOP"/FILE`, "':!*.txt'", "missing", "x.o"},
		"REV":     {"HEAD", "@", "$OWN", "main"},
		"STYLE":   {"--stat", "--name-only", "--name-status", "--numstat", "-U1", "--word-diff", "--exit-code", "--quiet", "-w", "--raw", "--summary", "--check", "--relative"},
		"GREP":    {"-l", "-c", "-w", "-C1", "-v", "-L", "-E", "-F", "-o", "--cached", "--untracked", "-I", "-p", "--full-name"},
		"PATTERN": {"LINE", "'line 1DIGIT'", "'^DIGIT$'", "'mai\\|lph'", "'util.*9$'", "'(a|b).txt line 3'", "'go line 7'", "file"},
		"MODE":    {"--soft", "--mixed", "--hard", "--keep"},
		"QUERY":   {"--show-toplevel", "--git-dir", "--show-prefix", "--show-cdup", "--is-inside-work-tree", "--abbrev-ref HEAD", "--absolute-git-dir"},
		"LINE":    {"alpha", "beta", "gamma"},
		"DIGIT":   {"1", "2", "3", "7", "9"},
	}
	gitTree = []string{"a.go", "b.txt", "c d.txt", "é.txt", "run.sh", "kept.o", "src/main.go", "src/util.go", "src/other.go", "src/deep/x.go", "src/deep/y.go", "lib/one.py", "doc/a.md", "doc/b.md"}
)

// gitPrelude gives both sides the same settings. OWN is the commit before HEAD, if HEAD is the task's own.
const gitPrelude = `set +e; umask 022; TOP=$(pwd -P)
export LC_ALL=C GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1 GIT_{AUTHOR,COMMITTER}_{NAME=A,EMAIL=a@example.com,DATE='2020-01-01 00:00 +0000'}
reads() { :; }
step() { (eval "$1") > "$T/out" 2> "$T/err"; echo "exit $?"; cat "$T/out"; echo stderr:; cat "$T/err"; echo "end of step"; }
`

type gitGame struct {
	*rand.Rand
	t           *testing.T
	shell       *shell
	clone, base string
	steps, want []string
}

func newGitGame(t *testing.T, cluster *runCluster, seed uint64) *gitGame {
	g := &gitGame{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, shell: &shell{cluster, fmt.Sprint("game", seed), t.TempDir()}, clone: t.TempDir()}
	files := map[string]string{".gitignore": "*.o\n", ".gitattributes": "*.py diff=python\n"}
	for _, name := range gitTree {
		for line := range 20 {
			files[name] += fmt.Sprintf("%s line %d\n", name, line)
		}
	}
	tx, err := cluster.client.Begin(context.Background(), client.Plain())
	check(t, err)
	for name, text := range files {
		check(t, cmp.Or(tx.WriteFile(g.shell.dir+"/"+name, []byte(text), 0o644),
			os.MkdirAll(filepath.Dir(filepath.Join(g.clone, name)), 0o755), os.WriteFile(filepath.Join(g.clone, name), []byte(text), 0o644)))
	}
	_, err = tx.Commit("first")
	check(t, err)
	g.base = g.inClone("git init -q -b main && git add -f . && git commit -qm first && git rev-parse HEAD")
	return g
}

var choice = regexp.MustCompile(`\[[^] ][^]]*\]|[A-Z]+`)

// expandRandomly puts one of its meanings for each of the words, and keeps each [part] half the time.
func expandRandomly(r *rand.Rand, words map[string][]string, template string) string {
	return choice.ReplaceAllStringFunc(template, func(word string) string {
		meanings := words[word]
		if word[0] == '[' {
			meanings = []string{"", word[1 : len(word)-1]}
		} else if meanings == nil {
			return word
		}
		return expandRandomly(r, words, meanings[r.IntN(len(meanings))])
	})
}

func (g *gitGame) oneOf(templates ...string) string {
	return expandRandomly(g.Rand, gitWords, templates[g.IntN(len(templates))])
}

func (g *gitGame) inClone(script string) string {
	cmd := exec.Command("bash", "-c", gitPrelude+script)
	cmd.Dir, cmd.Env = g.clone, append(os.Environ(), "T="+g.shell.temp)
	out, err := cmd.Output()
	check(g.t, err)
	return strings.ReplaceAll(string(out), g.clone, "TOP")
}

func (g *gitGame) play(script string) {
	g.steps, g.want = append(g.steps, script), append(g.want, g.inClone("step "+quote(script)))
}

func (g *gitGame) playGit(args string) {
	own, amend := "HEAD", ""
	if g.inClone("git rev-parse HEAD") != g.base {
		own, amend = "HEAD~1", "--amend"
	}
	script := "git " + strings.NewReplacer("$OWN", own, "$AMEND", amend).Replace(args)
	if strings.HasPrefix(args, "status") && args != "status -v" { // which shows a diff
		script = `before=$(reads); ` + script + `; code=$?; [ "$before" = "$(reads)" ] || echo it added reads; exit $code`
	}
	if g.IntN(4) == 0 {
		script = g.oneOf("cd DIR 2> /dev/null; ") + script
	}
	// A few commands count a file as changed if only its times have, until the index has been refreshed.
	g.inClone(`git update-index -q --refresh; rm -rf "$T/saved"; cp -a . "$T/saved"`)
	g.play(script)
	last := len(g.steps) - 1
	switch {
	case g.inClone("git ls-files --unmerged; git ls-files -ci --exclude-standard ':!kept.o'") != "":
		// mews refuses to leave a conflict in the index, or to track a new file that is ignored.
		g.steps[last], g.want[last] = script+" 2>&1 | grep -o 'nothing was changed'", "exit 0\nnothing was changed\nstderr:\nend of step\n"
	case g.inClone("[ -e .gitignore ] || echo gone") != "":
		// What was ignored until now stays out of sight until the task lands, as the guide says. Another command is drawn.
		g.steps, g.want = g.steps[:last], g.want[:last]
		defer g.playGit(g.oneOf(randomGit...))
	default:
		return
	}
	g.inClone(`find . -mindepth 1 -delete; cp -a "$T/saved/." .`)
}

var commitHash = regexp.MustCompile(`(\[main |is now at |on main: |branch\.oid |Dropped \S+ \()[0-9a-f]{7,40}`)

func (g *gitGame) compare() {
	script := gitPrelude + "echo \"$TOP\"; reads() { mews reads --all --json; }\n"
	for _, step := range g.steps {
		script += "step " + quote(step) + "\n"
	}
	ran := g.shell.start(g.t, "mews", "run", "-C", g.shell.dir, "--", "bash", "-c", script)
	top, out, _ := strings.Cut(ran.stdout, "\n")
	got := strings.SplitAfter(strings.ReplaceAll(out, top, "TOP"), "end of step\n")
	if ran.code != exitDone || len(got) <= len(g.want) {
		g.t.Fatalf("got %s", ran)
	}
	for i, want := range g.want {
		if commitHash.ReplaceAllString(got[i], "$1") != commitHash.ReplaceAllString(want, "$1") {
			g.t.Fatalf("after\n\t%s\nthe mount gave\n%s\nand the clone\n%s\n%s", strings.Join(g.steps[:i+1], "\n\t"), got[i], want, ran.stderr)
		}
	}
}
