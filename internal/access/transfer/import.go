package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/workspace"
)

// Import loads what is in the local directory dir, so that it lies under to. It keeps
// executable bits, symbolic links and empty directories, and follows no link. It passes
// over what package ignore says to, and anything called .git. If dir is the top of a git
// repository, the history of its HEAD goes with it.
func Import(ctx context.Context, c *client.Client, dir string, to workspace.Path, opts Options) (Summary, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return Summary{}, err
	}
	defer root.Close()
	var rules *ignore.Rules
	if !opts.NoIgnore {
		if rules, err = ignore.At(dir); err != nil {
			return Summary{}, err
		}
	}
	_, began, _ := headOf(dir) // a failure is reported once the files are in
	wasEmpty := isEmpty(ctx, c, to)
	var w walker
	var leftOut []string
	opts = opts.noting(to, &leftOut)
	sum, err := Load(ctx, c, func(yield func(Entry, error) bool) {
		w = walker{root: root, to: to, yield: yield}
		if w.emit(Entry{Path: to, Kind: workspace.Dir}) {
			w.walk(".", rules)
		}
	}, opts)
	if sum.Ignored = w.ignored; err != nil {
		return sum, err
	}
	repo, head, err := headOf(dir)
	if repo == nil || opts.NoHistory && !repo.IsSparse() {
		if opts.NoHistory {
			err = nil
		}
		return sum, err
	}
	// An export takes whatever differs from the imported commit for agents' work, so that must not be newer than any file.
	moved := head != began && !opts.NoHistory
	if moved && began.IsZero() {
		return sum, errHeadMoved
	} else if moved {
		head = began
	}
	tree, err := repo.TreeOf(head)
	var missing []string
	if err == nil && repo.IsSparse() {
		missing, err = missingFrom(root, repo, tree, ".")
	}
	for _, name := range missing {
		sum.LeftOut++
		opts.leaveOut(to.Join(name), errors.New("git tracks it, but this checkout is sparse; --rev HEAD imports all of the commit"))
	}
	if err == nil && !opts.NoHistory {
		sum.History, err = keepHistory(ctx, c, repo, head, to, slices.Compact(slices.Sorted(slices.Values(append(leftOut, missing...)))), w.inner, wasEmpty)
	}
	if err == nil && moved {
		err = errHeadMoved
	}
	return sum, err
}

var errHeadMoved = errors.New("git's HEAD moved while the files were being read, so the tree may have only a part of that change; " +
	"import again, or with --rev HEAD, which reads one commit whatever happens to the checkout")

// A walker visits a local tree in the cluster's order: a directory's entries, and then
// each subdirectory. It holds only the names of subdirectories on the way down.
type walker struct {
	root    *os.Root
	to      workspace.Path
	yield   func(Entry, error) bool
	ignored int64
	inner   []string // the tops of the repositories that it has entered
}

func (w *walker) emit(e Entry) bool { return w.yield(e, nil) }

// walk reports whether the consumer wants more. With no rules it ignores nothing.
func (w *walker) walk(dir string, rules *ignore.Rules) bool {
	subdirs, more := w.list(dir, rules)
	slices.Sort(subdirs)
	for _, sub := range subdirs {
		more = more && w.enter(strings.TrimSuffix(sub, "/"), rules)
	}
	return more
}

// enter leaves out a directory whose rules cannot be read, and does not guess at them.
func (w *walker) enter(dir string, rules *ignore.Rules) bool {
	if rules != nil {
		var err error
		if rules, err = rules.Enter(path.Base(dir)); err != nil {
			return w.emit(Entry{Path: w.destination(dir), Problem: err})
		}
	}
	if w.isRepository(dir) {
		w.inner = append(w.inner, dir)
	}
	return w.walk(dir, rules)
}

func (w *walker) isRepository(dir string) bool {
	_, err := w.root.Lstat(path.Join(dir, ".git"))
	if err == nil {
		_, err = gitrepo.Open(filepath.Join(w.root.Name(), dir))
	}
	return err == nil
}

// list emits the entries of dir, and returns its subdirectories, each with the slash that it sorts by.
func (w *walker) list(dir string, rules *ignore.Rules) (subdirs []string, more bool) {
	const page = 1024
	f, err := w.root.Open(dir)
	if err != nil {
		return nil, w.emit(Entry{Path: w.destination(dir), Problem: err})
	}
	defer f.Close()
	for {
		found, err := f.ReadDir(page)
		for _, d := range found {
			if skip, err := w.skips(d, rules); err != nil {
				w.yield(Entry{}, fmt.Errorf("cannot tell which files git tracks; import a revision, or turn ignore files off: %w", err))
				return nil, false
			} else if skip {
				continue
			}
			name := path.Join(dir, d.Name())
			e := w.entry(name, d)
			if !w.emit(e) {
				return nil, false
			}
			if e.Kind == workspace.Dir {
				subdirs = append(subdirs, name+"/")
			}
		}
		if errors.Is(err, io.EOF) {
			return subdirs, true
		}
		if err != nil {
			return subdirs, w.emit(Entry{Path: w.destination(dir), Problem: err})
		}
	}
}

func (w *walker) skips(d fs.DirEntry, rules *ignore.Rules) (bool, error) {
	if d.Name() == ".git" || rules == nil {
		return d.Name() == ".git", nil
	}
	ignored, err := rules.Ignores(d.Name(), d.IsDir())
	if ignored {
		w.ignored++
	}
	return ignored, err
}

func (w *walker) destination(name string) workspace.Path {
	if name == "." {
		return w.to
	}
	return w.to.Join(name)
}

func (w *walker) entry(name string, d fs.DirEntry) Entry {
	e := Entry{Path: w.destination(name)}
	if _, e.Problem = workspace.ParsePath(string(e.Path)); e.Problem != nil {
		return e
	}
	info, err := d.Info()
	switch {
	case err != nil:
		e.Problem = err
	case info.IsDir():
		e.Kind = workspace.Dir
	case info.Mode().IsRegular():
		e.Kind, e.Size, e.Executable = workspace.File, info.Size(), info.Mode()&0o100 != 0
		e.Open = func() (io.ReadCloser, error) { return w.root.Open(name) }
	case info.Mode()&fs.ModeSymlink != 0:
		e.Kind = workspace.Symlink
		e.Target, e.Problem = w.root.Readlink(name)
	default:
		e.Problem = fmt.Errorf("it is a %s; mews holds files, directories and symbolic links", describe(info.Mode()))
	}
	return e
}

func describe(mode fs.FileMode) string {
	switch {
	case mode&fs.ModeSocket != 0:
		return "socket"
	case mode&fs.ModeNamedPipe != 0:
		return "named pipe"
	case mode&fs.ModeDevice != 0:
		return "device"
	}
	return "special file"
}
