package harness

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// Gemini CLI has hooks, but no flag that adds one: it takes them from the user's files, the project's, and
// files that only root can write. Nor could a hook narrow its glob tool. So Node is asked to load a plugin first.
// The user's settings and hooks, and what the CLI trusts, are as they would be without mews.
var gemini = &Harness{Name: "gemini", Tested: []string{"0.72.0"}, Attach: attachGemini, Greps: geminiGreps, View: geminiGlob}

func attachGemini(l *Launch) (Hooks, error) {
	option := "--import=" + pluginURL(l, "gemini.mjs")
	l.Env = append(l.Env, "NODE_OPTIONS="+strings.TrimSpace(os.Getenv("NODE_OPTIONS")+" "+option))
	hooks := newPluginHooks(l)
	return decoding(func(ctx context.Context, task *repair.Task, e pluginEvent) (pluginReply, error) {
		if err := geminiRewinds(ctx, task, l, e); err != nil {
			return pluginReply{}, err
		}
		return hooks.handle(ctx, task, e)
	}), installPlugins(l, option)
}

// geminiGreps goes by a variable that Gemini sets for the commands of its shell tool alone.
func geminiGreps(l *Launch, p mount.Process) bool {
	return p.Args[1] == "--json" && p.Parent().PID == l.PID() && p.Getenv("GEMINI_CLI") == ""
}

// geminiGlob recognises the process that walks the tree for Gemini's glob tool: see plugins/gemini-glob.mjs.
func geminiGlob(l *Launch, p mount.Process) mount.View {
	if len(p.Args) < 5 || p.Args[1] != filepath.Join(l.Scratch, "gemini-walk.mjs") {
		return nil
	}
	dir, err := workspace.ParsePath(p.Args[3])
	if err != nil {
		return nil
	}
	return &globView{top: dir, globs: p.Args[4:], dirs: map[workspace.Path][]mount.Entry{}, shown: map[workspace.Path]bool{}}
}

// A globView shows what a chain of globs finds. The first starts at top, and each other at the directories that the one before has found.
type globView struct {
	top   workspace.Path
	globs []string

	search sync.Once
	err    error
	mu     sync.RWMutex
	dirs   map[workspace.Path][]mount.Entry
	shown  map[workspace.Path]bool
}

func (v *globView) List(tx *client.Txn, dir workspace.Path) ([]mount.Entry, bool, error) {
	v.search.Do(func() { v.err = v.find(tx, v.top, v.globs) })
	return v.dirs[dir], v.top.Contains(dir), v.err
}

func (v *globView) Covers(p workspace.Path) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.shown[p]
}

var globEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`)

func (v *globView) find(tx *client.Txn, dir workspace.Path, globs []string) error {
	glob, last := globs[0], len(globs) == 1
	queries := []client.Query{{Glob: strings.TrimPrefix(globEscaper.Replace(string(dir))+"/"+glob, "/")}}
	// The tool goes through links to directories, except at a ** that starts the pattern. It does that in the mount, once it knows of them.
	if name := strings.TrimPrefix(glob, "**/"); strings.Contains(name, "/") || name != glob && len(v.globs) > 1 {
		queries = append(queries, client.Query{Kind: workspace.Symlink})
	}
	var next []workspace.Path
	for _, q := range queries {
		err := tx.Find(dir.String(), q, func(name string, kind workspace.Kind) error {
			if v.show(workspace.Path(name), kind); kind == workspace.Dir && !last {
				next = append(next, workspace.Path(name))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, dir := range next {
		if err := v.find(tx, dir, globs[1:]); err != nil {
			return err
		}
	}
	return nil
}

// show adds an entry, with the directories that lead to it.
func (v *globView) show(p workspace.Path, kind workspace.Kind) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for ; p != v.top && !v.shown[p]; p, kind = p.Parent(), workspace.Dir {
		v.shown[p] = true
		v.dirs[p.Parent()] = append(v.dirs[p.Parent()], mount.Entry{Name: p.Name(), Kind: kind})
	}
}
