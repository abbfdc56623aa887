package past

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A clone is a real repository, in which the real git is the judge.
type clone struct {
	t   testing.TB
	dir string
}

func newClone(t testing.TB) clone {
	if _, err := mini.RealGit(); err != nil {
		t.Skip(err)
	}
	c := clone{t, t.TempDir()}
	c.sh("git init -q -b main")
	return c
}

func (c clone) command(dir, name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env = filepath.Join(c.dir, dir), append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
		"GIT_AUTHOR_NAME=t", "GIT_AUTHOR_EMAIL=t@t", "GIT_COMMITTER_NAME=t", "GIT_COMMITTER_EMAIL=t@t")
	return cmd
}

func (c clone) sh(script string, args ...string) string {
	c.t.Helper()
	out, err := c.command("", "sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

// write changes the work tree.
func (c clone) write(files mini.Files) {
	for name := range files {
		_ = os.Remove(filepath.Join(c.dir, name)) // it may be new
	}
	for name, f := range files {
		if name = filepath.Join(c.dir, name); !f.Exists() {
			continue
		}
		must(c.t, os.MkdirAll(filepath.Dir(name), 0o777))
		if f.Mode == filemode.Symlink {
			must(c.t, os.Symlink(string(f.Data), name))
		} else {
			must(c.t, os.WriteFile(name, f.Data, os.FileMode(f.Mode&0o777)))
		}
	}
}

// files returns what the index has, as the work tree has it.
func (c clone) files() mini.Files {
	files := mini.Files{}
	for line := range strings.FieldsFuncSeq(c.sh("git ls-files -sz"), func(r rune) bool { return r == 0 }) {
		about, name, _ := strings.Cut(line, "\t")
		mode, _ := filemode.New(about[:6])
		data, _ := os.ReadFile(filepath.Join(c.dir, name))
		if target, err := os.Readlink(filepath.Join(c.dir, name)); err == nil {
			data = []byte(target)
		}
		files[name] = mini.File{Mode: mode, Data: data}
	}
	return files
}

// commit commits the work tree as m says, and returns the hash.
func (c clone) commit(m mini.Commit) string {
	return c.sh(`git add -A; export GIT_AUTHOR_NAME="$1" GIT_AUTHOR_EMAIL="$2" GIT_AUTHOR_DATE="$3"
		GIT_COMMITTER_NAME="$1" GIT_COMMITTER_EMAIL="$2" GIT_COMMITTER_DATE="$3" git commit -q --allow-empty -m "$4"; git rev-parse HEAD`,
		m.Author.Name, m.Author.Email, m.Author.When.Format(time.RFC1123Z), m.Message)
}

// An editor makes up changes.
type editor struct {
	*rand.Rand
	count int
}

var (
	dirs    = []string{"", "lib/", "lib/", "lib/inner/", "lib/inner/", "app/", "docs é/"}
	authors = []mini.Signature{{Name: "Ada", Email: "ada@example.com"}, {Name: "Bo B", Email: "bo@example.com"}, {Name: "Çem", Email: "c@example.org"}}
	topics  = []string{"Fix", "Add", "Tidy", "Speed up"}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (e *editor) line() string {
	e.count++
	return fmt.Sprintf("%s line %d of %x\n", pick(e.Rand, "alpha", "beta", "gamma", "func f()"), e.count, e.Uint32())
}

// edit returns an overlay on files.
func (e *editor) edit(files mini.Files) mini.Files {
	overlay := mini.Files{}
	for range 1 + e.IntN(3) {
		e.count++
		fresh := fmt.Sprint(pick(e.Rand, dirs...), "f", e.count, pick(e.Rand, ".go", ".go", ".txt"))
		old, kind := fresh, 0
		if len(files) > 3 {
			old, kind = pick(e.Rand, slices.Sorted(maps.Keys(files))...), e.IntN(16)
		}
		if _, again := overlay[old]; again {
			continue // which could make a copy, and --follow finds those only in an imported history
		}
		f := files[old]
		lines := strings.SplitAfter(string(f.Data), "\n")
		switch isText := f.Mode != filemode.Symlink && len(lines) > 2; {
		case kind < 3:
			for range 6 + e.IntN(12) {
				f.Data = append(overlay[fresh].Data, e.line()...)
				overlay[fresh] = mini.File{Mode: filemode.Regular, Data: f.Data}
			}
		case kind == 3:
			overlay[old] = mini.File{}
		case kind == 4:
			overlay[fresh] = pick(e.Rand, mini.File{Mode: filemode.Symlink, Data: []byte(e.line())}, mini.File{Mode: filemode.Regular, Data: []byte("\x00" + e.line())})
		case kind == 5 && isText:
			overlay[old] = mini.File{Mode: filemode.Regular ^ filemode.Executable ^ f.Mode, Data: f.Data}
		case isText:
			lines[e.IntN(len(lines)-1)] = e.line() + pick(e.Rand, "", e.line())
			if kind < 9 {
				overlay[old], old = mini.File{}, fresh
			}
			overlay[old] = mini.File{Mode: f.Mode, Data: []byte(strings.Join(lines, ""))}
		default:
			overlay[fresh] = mini.File{Mode: filemode.Regular, Data: []byte(e.line())}
		}
	}
	return overlay
}

// describe makes up a commit, with a subject that no other has.
func (e *editor) describe(when time.Time) mini.Commit {
	e.count++
	who := pick(e.Rand, authors...)
	who.When = when
	return mini.Commit{Author: who, Committer: who, Message: fmt.Sprintf("%s number %d\n%s", pick(e.Rand, topics...), e.count, pick(e.Rand, "", "\n"+e.line()))}
}

// grow gives a clone a history with merges and tags.
func (e *editor) grow(c clone, commits int) {
	next := func() mini.Commit {
		return e.describe(time.Unix(1_500_000_000+int64(e.count)*40_000, 0).In(time.FixedZone("", 3600*e.IntN(3))))
	}
	for i := range commits {
		if i%6 == 4 {
			c.sh("git checkout -qb side HEAD~2")
			c.write(mini.Files{fmt.Sprint("lib/side", e.count): {Mode: filemode.Regular, Data: []byte(e.line())}})
			c.commit(next())
			c.sh("git checkout -q main; git merge -q --no-commit --no-ff side; git branch -qD side")
		} else {
			c.write(e.edit(c.files()))
		}
		if c.commit(next()); i%7 == 2 {
			c.sh(fmt.Sprintf("git tag %s v%d", pick(e.Rand, "", "-am release"), i))
		}
	}
}

// A task is a transaction, and what git has of it.
type task struct {
	t testing.TB
	*History
	tx          *client.Txn
	local       []mini.Commit
	index, work mini.Files
	dir         string // stands for its mount
}

func newTask(t testing.TB, c *client.Client, top workspace.Path, opts ...client.TxnOption) *task {
	tx, err := c.Begin(t.Context(), opts...)
	must(t, err)
	k := &task{t: t, tx: tx, dir: t.TempDir()}
	k.History = New(Source{
		Client: c, Top: top, Cache: t.TempDir(),
		Txn:     func(control.Caller) (*client.Txn, error) { return k.tx, nil },
		Commits: func() []mini.Commit { return k.local },
		InIndex: func(p workspace.Path) bool { return k.index[k.nameOf(p)].Exists() },
		Overlays: func(context.Context) ([]mini.Commit, mini.Files, mini.Files, error) {
			return k.local, k.index, k.work, nil
		},
	})
	return k
}

func (k *task) send(request []byte, reply io.Writer) error {
	return k.answer(k.t.Context(), control.Caller{}, request, reply)
}

// run returns what git prints, and its exit status.
func (k *task) run(prefix string, args ...string) (stdout, stderr string, status int) {
	var out, complaint strings.Builder
	c := mini.Command{Top: k.dir, Prefix: prefix, Name: args[0], Args: args[1:], Stdout: &out, Stderr: &complaint}
	err := run(c, k.send)
	if exit, ok := errors.AsType[mini.Exit](err); ok || err == nil {
		return out.String(), complaint.String(), int(exit)
	}
	return out.String(), err.Error(), 128
}

func (k *task) git(line string) string {
	k.t.Helper()
	out, complaint, status := k.run("", strings.Fields(line)...)
	if status != 0 {
		k.t.Fatalf("git %s exited with %d: %s", line, status, complaint)
	}
	return strings.TrimSpace(out)
}

func (k *task) expect(line, want string) {
	k.t.Helper()
	if got := k.git(line); got != want {
		k.t.Fatalf("git %s:\n%s\nwant:\n%s", line, got, want)
	}
}

func (k *task) refuses(line, why string) {
	k.t.Helper()
	if _, complaint, status := k.run("", strings.Fields(line)...); status == 0 || !strings.Contains(complaint, why) {
		k.t.Fatalf("git %s exited with %d and said %q, want %q", line, status, complaint, why)
	}
}

func importTo(t testing.TB, c *client.Client, from clone, to workspace.Path) {
	_, err := transfer.Import(t.Context(), c, from.dir, to, transfer.Options{})
	must(t, err)
}

// land commits an overlay under top.
func land(t testing.TB, c *client.Client, top workspace.Path, message string, files mini.Files) workspace.Timestamp {
	tx, err := c.Begin(t.Context())
	must(t, err)
	stage(t, tx, top, files)
	at, err := tx.Commit(message)
	must(t, err)
	return at
}

func stage(t testing.TB, tx *client.Txn, top workspace.Path, files mini.Files) {
	for name, f := range files {
		name = string(top.Join(name))
		if must(t, tx.RemoveAll(name)); f.Mode == filemode.Symlink {
			must(t, tx.Symlink(string(f.Data), name))
		} else if f.Exists() {
			must(t, tx.WriteFile(name, f.Data, os.FileMode(f.Mode&0o777)))
		}
	}
}

func text(name, data string) mini.Files {
	return mini.Files{name: {Mode: filemode.Regular, Data: []byte(data)}}
}
