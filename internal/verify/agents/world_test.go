package agents_test

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// project is what each scenario starts from.
var project = map[string]string{
	".gitignore":     "*.log\n",
	"src/limit.txt":  "limit is 10\n",
	"src/main.txt":   "first\n1\n2\n3\n4\n5\n6\n7\n8\nlast\n",
	"src/caller.txt": "call frobnicate\n",
	"tests/want.txt": "pass\n",
	"tests/run.sh":   `read -r want <tests/want.txt; echo "tests: $want"; case $want in pass*) ;; *) test -e fix.txt ;; esac` + "\n",
}

// rival is the author of every commit but the agent's.
const rival = "the-rival"

// A world is a project in a directory of its own in the cluster's tree, and one CLI to work on it.
type world struct {
	*testing.T
	cli    *agents.CLI
	client *client.Client
	addrs  []string
	dir    string // in the tree
	tmp    string // outside it; has this world's own link to mews
}

func newWorld(t *testing.T, cli *agents.CLI) *world {
	t.Parallel()
	return newWorldOn(t, cli, addrs)
}

func newWorldOn(t *testing.T, cli *agents.CLI, addrs []string) *world {
	nodetest.NeedFUSE(t)
	c, err := client.Dial(addrs, client.WithAuthor(rival))
	check(t, err)
	t.Cleanup(func() { c.Close() })
	w := &world{T: t, cli: cli, client: c, addrs: addrs, dir: token()}
	w.tmp = filepath.Join(work, w.dir)
	check(t, errors.Join(os.Mkdir(w.tmp, 0o777), os.Link(filepath.Join(work, "mews"), filepath.Join(w.tmp, "mews"))))
	// Some CLIs take seconds to say their version, so the worlds share what mews remembers of that.
	check(t, errors.Join(os.Mkdir(filepath.Join(w.tmp, "home"), 0o700), os.MkdirAll(filepath.Join(work, "versions"), 0o700),
		os.Symlink(filepath.Join(work, "versions"), filepath.Join(w.tmp, "home/versions"))))
	t.TempDir() // so that all such directories are removed only after what follows
	t.Cleanup(w.endPrograms)
	w.commit(project)
	return w
}

// token is a word that the model can have learned in only one way.
func token() string { return "t" + strings.ToLower(rand.Text()[:11]) }

// run starts the agent under "mews run" with these flags, and returns once the prompt has reached the model.
func (w *world) run(flags ...string) *session { return w.runWith(agents.Options{}, flags...) }

func (w *world) runWith(opts agents.Options, flags ...string) *session {
	w.Helper()
	return start(w.T, w.options(opts, flags...))
}

func (w *world) options(opts agents.Options, flags ...string) agents.Options {
	opts.CLI = w.cli
	opts.Wrap = slices.Concat(opts.Wrap, []string{filepath.Join(w.tmp, "mews"), "run", "-C", w.dir}, flags, []string{"--"})
	// The mount point outlasts the test, since removing it could stop another's sandbox from starting: see agents.Isolate.
	opts.Env = append(opts.Env, "MEWS_HOME="+filepath.Join(w.tmp, "home"), "MEWS_ADDR="+strings.Join(w.addrs, ","), "MEWS_AUTHOR=the-agent", "GORACE="+gorace)
	return opts
}

// commit has the rival write these files, and remove those whose text is empty.
func (w *world) commit(files map[string]string) {
	w.Helper()
	check(w.T, w.tryCommit(files))
}

func (w *world) tryCommit(files map[string]string) error {
	var last *client.Txn
	err := w.client.Transact(w.Context(), func(_ context.Context, tx *client.Txn) (err error) {
		last = tx
		for name, text := range files {
			if name = path.Join(w.dir, name); text == "" {
				err = errors.Join(err, tx.Remove(name))
			} else {
				err = errors.Join(err, tx.MkdirAll(path.Dir(name)), tx.WriteFile(name, []byte(text), 0o644))
			}
		}
		return err
	})
	if err == nil && last.Waited() > 0 {
		return errors.New("the rival had to wait for the agent")
	}
	return err
}

// fillListing adds so many files that the listing with which Gemini starts a conversation goes no deeper than "other/".
// What that listing shows does reach the model, and is rightly relied on.
func (w *world) fillListing() {
	files := map[string]string{}
	for range 200 {
		files["other/"+token()] = "filler\n"
	}
	w.commit(files)
}

// change has the rival put a new token in the place of %s, and returns it.
func (w *world) change(name, text string) string {
	w.Helper()
	word := token()
	w.commit(map[string]string{name: strings.ReplaceAll(text, "%s", word)})
	return word
}

// holds demands that a file has this text in the newest commit. An absent file has none.
func (w *world) holds(name, want string) {
	w.Helper()
	got, err := w.client.Peek(w.Context(), path.Join(w.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) || string(got) != want {
		w.Fatalf("%s holds %q (%v), want %q", name, got, err, want)
	}
}

// tells demands that the model has just been given each of these.
func (w *world) tells(turn *agents.Turn, words ...string) {
	w.Helper()
	for _, word := range words {
		if !strings.Contains(turn.News, word) {
			w.Fatalf("the model was not told %q", word)
		}
	}
}

// lands stops, after which the task must have landed in the conversation that it began in.
func (w *world) lands(s *session) {
	w.Helper()
	s.finish()
	if s.Conversations() != 1 {
		w.Errorf("the task took %d conversations", s.Conversations())
	}
}
