package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestRecipes runs the blocks of each document in order, in one shell, as a reader would. The shell
// is in a copy of the source, and unless the document starts a cluster, it has one with that copy as "repo".
func TestRecipes(t *testing.T) {
	documents, err := filepath.Glob("../../docs/*.md")
	check(t, err)
	for _, document := range append(documents, "../../README.md") {
		source, err := os.ReadFile(document)
		check(t, err)
		name, recipes := filepath.Base(document), parseRecipes(source)
		t.Run(name, func(t *testing.T) {
			for _, r := range recipes { // not in parallel, because building the tree of commands sets a global
				if err := r.check(); err != nil {
					t.Errorf("%s:%d: %v", name, r.line, err)
				}
			}
			recipes = slices.DeleteFunc(recipes, func(r recipe) bool { return r.notRun != "" || r.language == "" || r.language == "text" })
			if len(recipes) > 0 && !t.Failed() {
				t.Parallel()
				newSandbox(t, name).run(recipes)
			}
		})
	}
}

// A sandbox is where one document's recipes run.
type sandbox struct {
	t        *testing.T
	document string
	dir      string
	port     int
	shown    map[string]exchange // by the file that has what the command printed
}

func newSandbox(t *testing.T, document string) *sandbox {
	s := &sandbox{t, document, t.TempDir(), freePorts(t.Cleanup), map[string]exchange{}}
	check(t, os.Mkdir(s.path("tmp"), 0o777))
	check(t, fs.WalkDir(os.DirFS("../.."), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir() && (name == ".git" || name == "bin" || d.Name() == "node_modules"):
			return fs.SkipDir
		case !d.Type().IsRegular() || name == ".git" || name == "mews":
			return nil
		}
		data, err := os.ReadFile(filepath.Join("../..", name))
		s.write(filepath.Join("source", name), string(data))
		return err
	}))
	return s
}

// freePorts returns the first of a few free ports in a row, below those that the kernel and other local clusters take.
// A script may use them only much later, so the last one stays open until the test ends, and no other script gets the same.
func freePorts(atEnd func(func())) int {
	for {
		first := 7500 + 10*rand.IntN(250)
		held, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+9))
		if err != nil {
			continue
		}
		atEnd(func() { held.Close() })
		free := true
		for port := first; free && port < first+9; port++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			free = err == nil && listener.Close() == nil
		}
		if free {
			return first
		}
	}
}

func (s *sandbox) path(name string) string { return filepath.Join(s.dir, name) }

func (s *sandbox) write(name, text string) string {
	check(s.t, os.MkdirAll(filepath.Dir(s.path(name)), 0o777))
	check(s.t, os.WriteFile(s.path(name), []byte(text), 0o666))
	return s.path(name)
}

// script turns a recipe into shell commands. Its only change to the text
// is to move the port and the absolute paths, which belong to the reader's machine.
func (s *sandbox) script(r recipe) string {
	text := strings.NewReplacer("7400", strconv.Itoa(s.port), " /tmp/", " "+s.dir+"/tmp/", " /backups/", " "+s.dir+"/backups/").Replace(r.text)
	switch {
	case r.saveAs != "":
		return fmt.Sprintf("mkdir -p %q; cp %q %q", filepath.Dir(r.saveAs), s.write(fmt.Sprint("saved-", r.line), text), r.saveAs)
	case r.language == "go":
		if !strings.Contains(text, "package main") {
			around, err := os.ReadFile("testdata/recipes/fragment.go.txt")
			check(s.t, err)
			text = strings.Replace(string(around), "FRAGMENT", text, 1)
		}
		return fmt.Sprintf("go run %q", s.write(fmt.Sprintf("line%d.go", r.line), text))
	case r.language == "console":
		var lines []string
		for i, e := range exchanges(text) {
			if file := s.path(fmt.Sprintf("printed-%d-%d", r.line, i)); e.output == "" { // then it has to succeed
				lines = append(lines, e.command)
			} else {
				s.shown[file] = e
				lines = append(lines, fmt.Sprintf("shown %q '%s'", file, strings.ReplaceAll(e.command, "'", `'\''`)))
			}
		}
		return strings.Join(lines, "\n")
	}
	return text
}

func (s *sandbox) run(recipes []recipe) {
	mentions := func(pattern string) bool {
		return slices.ContainsFunc(recipes, func(r recipe) bool { return regexp.MustCompile(pattern).MatchString(r.text) })
	}
	if mentions(`mews (run|mount)`) {
		nodetest.NeedFUSE(s.t)
	}
	prelude, err := os.ReadFile("testdata/recipes/prelude.sh")
	check(s.t, err)
	script := string(prelude)
	if !mentions(`mews dev|new_cluster`) {
		script += fmt.Sprintf("new_cluster --port %d\nmews import . repo\n", s.port)
	}
	for _, r := range recipes {
		script += fmt.Sprintf("RECIPE=%s:%d; echo; echo \"=== $RECIPE, after ${SECONDS}s\"\n%s\n", s.document, r.line, s.script(r))
	}
	log, err := s.bash(script + "echo finished >>$VERDICT\n")
	s.t.Log(log)
	if verdict, _ := os.ReadFile(s.path("verdict")); err != nil || string(verdict) != "finished\n" {
		s.t.Fatalf("the recipes failed (%v):\n%s", err, verdict)
	}
	for file, e := range s.shown {
		if printed, _ := os.ReadFile(file); !e.matches(string(printed)) {
			s.t.Errorf("%s shows\n$ %s\n%sbut that printed\n%s", s.document, e.command, e.output, printed)
		}
	}
}

func (s *sandbox) bash(script string) (string, error) {
	log, err := os.Create(s.path("log"))
	check(s.t, err)
	defer log.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 15*time.Minute) // only against a hang
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", s.write("recipes.sh", script))
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.path("source"), s.environment(), log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	failure := cmd.Run()
	printed, err := os.ReadFile(log.Name())
	check(s.t, err)
	return string(printed), failure
}

// environment has a home of its own, but the real one's caches and settings for Go and npm.
func (s *sandbox) environment() []string {
	env := slices.DeleteFunc(os.Environ(), regexp.MustCompile(`^(MEWS|XDG|GIT)_`).MatchString)
	for name, query := range map[string]string{
		"GOCACHE": "go env GOCACHE", "GOMODCACHE": "go env GOMODCACHE", "GOENV": "go env GOENV",
		"npm_config_cache": "npm config get cache", "npm_config_userconfig": "npm config get userconfig",
	} {
		value, err := exec.Command("sh", "-c", query).Output()
		check(s.t, err)
		env = append(env, name+"="+strings.TrimSpace(string(value)))
	}
	// With -trimpath, every copy of the source shares what has been compiled.
	return append(env, "HOME="+s.path("home"), "TMPDIR="+s.path("tmp"), "GOFLAGS=-trimpath -buildvcs=false", "CGO_ENABLED=0",
		"VERDICT="+s.path("verdict"), "GOBIN="+s.path("bin"), "npm_config_prefer_offline=true", "npm_config_ignore_scripts=true")
}
