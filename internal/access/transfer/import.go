package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Import loads what is in the local directory dir, so that it lies under to. It
// keeps executable bits, symbolic links and empty directories, and follows no link.
func Import(ctx context.Context, c *client.Client, dir string, to workspace.Path, opts Options) (Summary, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return Summary{}, err
	}
	defer root.Close()
	return Load(ctx, c, func(yield func(Entry, error) bool) {
		w := walker{root, to, func(e Entry) bool { return yield(e, nil) }}
		if w.emit(Entry{Path: to, Kind: workspace.Dir}) {
			w.walk(".")
		}
	}, opts)
}

// A walker visits a local tree in the cluster's order: a directory's entries, and then
// each subdirectory. It holds only the names of subdirectories on the way down.
type walker struct {
	root *os.Root
	to   workspace.Path
	emit func(Entry) bool
}

// walk reports whether the consumer wants more.
func (w walker) walk(dir string) bool {
	subdirs, more := w.list(dir)
	slices.Sort(subdirs)
	for _, sub := range subdirs {
		more = more && w.walk(strings.TrimSuffix(sub, "/"))
	}
	return more
}

// list emits the entries of dir, and returns its subdirectories, each with the slash that it sorts by.
func (w walker) list(dir string) (subdirs []string, more bool) {
	const page = 1024
	f, err := w.root.Open(dir)
	if err != nil {
		return nil, w.emit(Entry{Path: w.destination(dir), Problem: err})
	}
	defer f.Close()
	for {
		found, err := f.ReadDir(page)
		for _, d := range found {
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

func (w walker) destination(name string) workspace.Path {
	if name == "." {
		return w.to
	}
	return w.to.Join(name)
}

func (w walker) entry(name string, d fs.DirEntry) Entry {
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
