package search_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A tool is a real program, and the name and first arguments that it is started with.
type tool struct {
	exe  string
	args []string
}

func (t tool) name() string { return t.args[0] }

// tools are the system's own, and those that come with Claude Code and Codex, as they start them.
func tools(t *testing.T) []tool {
	bin, err := agents.Install(t.Context())
	must(t, err)
	codex, _ := filepath.Glob(bin + "/../@openai/codex-*/vendor/*/codex-path/rg")
	if len(codex) == 0 {
		t.Fatal("Codex has no ripgrep")
	}
	all := []tool{
		{"grep", []string{"grep"}}, {"find", []string{"find"}}, {codex[0], []string{"rg"}}, {bin + "/claude", []string{"rg"}},
		{bin + "/claude", strings.Fields("ugrep -G --ignore-files --hidden -I --encoding=UTF-8 --exclude-dir=.git")},
		{bin + "/claude", strings.Fields("bfs -S dfs -regextype findutils-default")},
	}
	if _, err := exec.LookPath("rg"); err == nil {
		all = append(all, tool{"rg", []string{"rg"}})
	}
	return all
}

// An invocation is one run of a tool. In its arguments, $ROOT is the top of the tree.
type invocation struct {
	tool
	dir, locale string
	args        []string
}

func (in invocation) String() string {
	return fmt.Sprintf("in %s with LC_ALL=%s, %s as %q", in.dir, in.locale, path.Base(in.exe), slices.Concat(in.tool.args, in.args))
}

type output struct {
	stdout, stderr string
	exit           int
}

// What ripgrep's --json says of the work that it did is no result of the search.
var effort = regexp.MustCompile(`"elapsed":\{[^}]*\}|(?m)^.*"type":"summary".*$`)

// In --json, a path that is not UTF-8 is encoded, with the root that has to be taken out of it.
var encoded = regexp.MustCompile(`"path":\{"bytes":"([\w+/=]*)"\}`)

// run leaves it to a shell to enter the directory: this process must not wait for its own mount.
func (in invocation) run(t *testing.T, root string) output {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	args := slices.Concat([]string{"-c", `cd "$0" && exec -a "$2" "$1" "${@:3}"`, filepath.Join(root, in.dir), in.exe}, in.tool.args)
	for _, arg := range in.args {
		args = append(args, strings.Replace(arg, "$ROOT", root, 1))
	}
	cmd := exec.CommandContext(ctx, "bash", args...)
	var stdout, stderr bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr = []string{"PATH=" + os.Getenv("PATH"), "HOME=/nonexistent", "LC_ALL=" + in.locale}, &stdout, &stderr
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Error(err)
	}
	// With context, GNU grep starts with a separator if the directory's order brings a binary match first.
	grouped := slices.Contains(in.args, "-A1") || slices.Contains(in.args, "-C")
	if in.exe == "grep" && grouped && strings.Contains(stderr.String(), "binary file matches") && strings.HasPrefix(stdout.String(), "--\n") {
		stdout.Next(len("--\n"))
	}
	tidy := func(text string, ordered bool) string {
		text = encoded.ReplaceAllStringFunc(text, func(field string) string {
			raw, _ := base64.StdEncoding.DecodeString(encoded.FindStringSubmatch(field)[1])
			return strconv.Quote(string(raw))
		})
		lines := strings.SplitAfter(effort.ReplaceAllString(strings.NewReplacer(root, "$ROOT", "\x00", "\x00\n").Replace(text), ""), "\n")
		if !ordered {
			slices.Sort(lines)
		}
		return strings.Join(lines, "")
	}
	return output{tidy(stdout.String(), slices.Contains(in.args, "--sort=path")), tidy(stderr.String(), false), cmd.ProcessState.ExitCode()}
}

// A world is a cluster, and a directory for a clone of its tree and for mounts.
type world struct {
	*testing.T
	client  *client.Client
	home    string
	cache   *mount.Cache
	before  func(*task) // each mount, if set
	options []client.TxnOption
	layer   string
	marker  *mount.Marker
	cluster *nodetest.Cluster
}

func newWorld(t *testing.T) *world {
	nodetest.NeedFUSE(t)
	home, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	must(t, os.Mkdir(home+"/.git", 0o777)) // without which ripgrep obeys no .gitignore
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"lib"}})
	return &world{T: t, cluster: c, client: c.Client(), options: []client.TxnOption{client.Follow()}, home: home, cache: &mount.Cache{Dir: home + "/cache", Bytes: 1 << 30}}
}

// A change writes a file, unless it says otherwise.
type change struct {
	op         string
	path, text string
}

func (c change) stage(tx *client.Txn) error {
	switch c.op {
	case "remove":
		return tx.RemoveAll(c.path)
	case "move":
		return tx.Rename(c.path, c.text)
	case "append":
		return tx.Append(c.path, []byte(c.text))
	case "mkdir":
		return tx.MkdirAll(c.path)
	case "link":
		return errors.Join(tx.MkdirAll(path.Dir(c.path)), tx.Symlink(c.text, c.path))
	}
	return tx.WriteFile(c.path, []byte(c.text), 0o644)
}

func (c change) apply(root string) error {
	name := filepath.Join(root, c.path)
	if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
		return err
	}
	switch c.op {
	case "remove":
		return os.RemoveAll(name)
	case "move":
		return os.Rename(name, filepath.Join(root, c.text))
	case "append":
		old, _ := os.ReadFile(name)
		return os.WriteFile(name, append(old, c.text...), 0o644)
	case "mkdir":
		return os.MkdirAll(name, 0o755)
	case "link":
		return os.Symlink(c.text, name)
	}
	return os.WriteFile(name, []byte(c.text), 0o644)
}

func (w *world) commit(changes ...change) {
	w.Helper()
	must(w, w.client.Transact(w.Context(), func(_ context.Context, tx *client.Txn) (err error) {
		for _, c := range changes {
			err = errors.Join(err, c.stage(tx))
		}
		return err
	}))
}

// A task is a transaction in which a search has been run.
type task struct {
	*client.Txn
	understood bool
}

var mounts atomic.Int64

// mounted calls fn with a mount of a new transaction that has some edits.
func (w *world) mounted(edits []change, fn func(root string)) *task {
	dir := fmt.Sprintf("%s/%06d", w.home, mounts.Add(1)) // as long as the clone's path, since --json counts the bytes that it prints
	must(w, os.Mkdir(dir, 0o777))
	tx, err := w.client.BeginIn(w.Context(), w.home+"/txn", w.options...)
	must(w, err)
	for _, c := range edits {
		must(w, c.stage(tx))
	}
	k := &task{tx, true}
	if w.before != nil {
		w.before(k)
	}
	var mu sync.Mutex
	m, err := mount.New(w.Context(), w.client, tx, dir, mount.Options{
		Scratch: dir + ".scratch", Cache: w.cache, Layer: w.layer, Marker: w.marker, Warn: func(err error) { w.Log(err) },
		Search: search.Views(dir, func(error) { mu.Lock(); defer mu.Unlock(); k.understood = false }),
	})
	must(w, err)
	defer func() { must(w, m.Close()) }()
	must(w, m.AllowOwnUse())
	fn(dir)
	return k
}

func (k *task) conflicts(t *testing.T) []workspace.Conflict {
	conflicts, err := k.Check()
	must(t, err)
	return conflicts
}
