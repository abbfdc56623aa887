package repo

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// A tree is a transaction, or a snapshot, as git sees it: files and links, by their paths from the repository's top.
type tree struct {
	ctx    context.Context
	client *client.Client
	tx     *client.Txn
	top    workspace.Path
}

func (t tree) through(tx *client.Txn) tree { t.tx = tx; return t }

func (t tree) name(p string) string {
	if p == "" {
		return t.top.String()
	}
	return t.top.Join(p).String()
}

// relative reports false for what is outside the repository, or under a name that git would take for its own directory.
func (t tree) relative(name workspace.Path) (_ string, ok bool) {
	if !t.top.Contains(name) {
		return "", false
	}
	p := string(name.Rebase(t.top, workspace.Root))
	return p, !gitrepo.InDotGit(p)
}

func isAbsence(err error) bool {
	return errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir)
}

func (t tree) read(p string) (_ mini.File, isDir bool, _ error) {
	e, content, err := t.tx.Content(t.name(p))
	if isAbsence(err) || errors.Is(err, workspace.Invalid) || errors.Is(err, workspace.Denied) {
		return mini.File{}, false, nil
	} else if err != nil || e.Kind == api.Kind_DIR {
		return mini.File{}, err == nil, err
	}
	f, err := t.file(e, content)
	return f, false, err
}

func (t tree) file(e *api.Entry, content *api.Content) (mini.File, error) {
	f := mini.File{Mode: filemode.Regular, Data: content.GetData()}
	if e.Kind == api.Kind_SYMLINK {
		f.Mode = filemode.Symlink
	} else if e.Executable {
		f.Mode = filemode.Executable
	}
	if content.Len() > mini.MaxFile {
		hash := content.Hash()
		return mini.Large(f.Mode, hash[:]), nil
	} else if len(content.GetChunks()) == 0 {
		return f, nil
	}
	var data bytes.Buffer
	err := t.client.Download(t.ctx, content, &data)
	f.Data = data.Bytes()
	return f, err
}

// readAll adds to into each of the paths that it lacks, even if nothing is there.
func (t tree) readAll(paths []string, into mini.Files) error {
	paths = slices.DeleteFunc(slices.Clone(paths), func(p string) bool { _, ok := into[p]; return ok || p == "" })
	return collect(paths, into, func(p string) (string, mini.File, error) {
		f, _, err := t.read(p)
		return p, f, err
	})
}

// collect calls fetch for each distinct key, many at a time, and adds the files that they return with a path.
func collect(keys []string, into mini.Files, fetch func(key string) (string, mini.File, error)) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(256)
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		group.Go(func() error {
			p, f, err := fetch(key)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && p != "" {
				into[p] = f
			}
			return err
		})
	}
	return group.Wait()
}

// walk calls fn with each file and link that a directory or a wildcard selects, until it returns false.
func (t tree) walk(spec Pathspec, fn func(p string, kind workspace.Kind) bool) (err error) {
	visit := t.visitor(spec, fn)
	if spec.ByName {
		err = t.descend(spec, spec.Dir(), strings.TrimPrefix(spec.Path[len(spec.Dir()):], "/"), visit)
	} else if glob := t.glob(spec); glob != "" {
		err = t.tx.Glob(glob, visit)
	} else {
		err = t.tx.Walk(t.name(spec.Dir()), visit)
	}
	if isAbsence(err) || errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

// walkNarrowly is [tree.walk] in no order. Of a pattern that starts with plain text, such as new*, it relies only on names that start so.
func (t tree) walkNarrowly(spec Pathspec, fn func(p string, kind workspace.Kind) bool) error {
	dir, rest := t.name(spec.Dir()), strings.TrimPrefix(spec.Path[len(spec.Dir()):], "/")
	prefix := rest[:strings.IndexAny(rest+"*", wildcards+"]{}")]
	if prefix == "" || spec.AnyCase || spec.ByName || strings.ContainsAny(dir, wildcards+"{") {
		return t.walk(spec, fn)
	}
	for _, glob := range []string{prefix + "*" + spec.suffix(), prefix + "*/**/*" + spec.suffix()} {
		if err := t.tx.Glob(path.Join(dir, glob), t.visitor(spec, fn)); err != nil && !isAbsence(err) && !errors.Is(err, fs.SkipAll) {
			return err
		}
	}
	return nil
}

// visitor passes on to fn the files and links that a pathspec selects.
func (t tree) visitor(spec Pathspec, fn func(p string, kind workspace.Kind) bool) func(string, workspace.Kind) error {
	matches := spec.Matcher()
	return func(name string, kind workspace.Kind) error {
		if p, ok := t.relative(workspace.Path(name)); ok && kind != workspace.Dir && matches(p) && !fn(p, kind) {
			return fs.SkipAll
		}
		return nil
	}
}

// descend lists only the directories that the rest of a pathspec leads to. Claude Code asks about such a one whenever it starts.
func (t tree) descend(spec Pathspec, dir, rest string, visit func(string, workspace.Kind) error) error {
	if rest == "" {
		return t.tx.Walk(t.name(dir), visit)
	}
	part, rest, _ := strings.Cut(rest, "/")
	matches := Pathspec{Path: part, Wildcard: true, AnyCase: spec.AnyCase}.Matcher()
	entries, err := t.tx.ReadDir(t.name(dir))
	for _, e := range entries {
		switch p := path.Join(dir, e.Name()); {
		case err != nil || !matches(e.Name()):
		case e.IsDir():
			err = t.descend(spec, p, rest, visit)
		case e.Type() == fs.ModeSymlink:
			err = visit(t.name(p), workspace.Symlink)
		default:
			err = visit(t.name(p), workspace.File)
		}
	}
	return err
}

// glob returns one that matches all that a wildcard does, or "" if that would be everything in its directory.
func (t tree) glob(spec Pathspec) string {
	if dir := t.name(spec.Dir()); spec.Wildcard && spec.suffix() != "" && !strings.ContainsAny(dir, wildcards+"{") {
		return path.Join(dir, "**/*"+spec.suffix())
	}
	return ""
}

// scan returns the files under a directory of the whole tree, by their names there.
func (t tree) scan(dir workspace.Path) (map[workspace.Path]mini.File, error) {
	files := map[workspace.Path]mini.File{}
	err := t.tx.Scan(dir.String(), true, func(name string, e *api.Entry, content *api.Content) (err error) {
		if e.Kind != api.Kind_DIR {
			files[workspace.Path(name)], err = t.file(e, content)
		}
		return err
	})
	if isAbsence(err) {
		err = nil
	}
	return files, err
}

// replay works out from a transaction's changes how its files differ from those of t, its snapshot, and which
// directories it has made. That is all that status needs, which is why it never looks at the rest of the tree.
func (t tree) replay(changes []client.Change, s *Slice, unneeded func(p string) bool) error {
	for _, c := range changes { // a directory comes before what is in it
		isHistory := c.Path.IsHistory() && (c.Kind == workspace.File || c.Op == client.Remove && c.Was != workspace.Dir)
		if c.SetAside || isHistory || !t.top.Contains(c.Path) && !c.Path.Contains(t.top) {
			continue
		}
		if c.Was == workspace.Dir && !c.IsMissingParent() {
			if err := t.empty(c.Path, s); err != nil {
				return err
			}
		}
		if p, ok := t.relative(c.Path); ok && c.Op == client.Put && c.Was == workspace.None && !s.Base[p].Exists() {
			if s.Base[p] = (mini.File{}); unneeded(p) {
				s.Work[p] = StandIn
				continue
			}
		}
		files, err := t.leftBy(c)
		if err != nil {
			return err
		}
		for name, f := range files {
			if p, ok := t.relative(name); ok && p != "" {
				s.Work[p] = f
			}
		}
		if p, ok := t.relative(c.Path); ok && c.Kind == workspace.Dir {
			s.Dirs = append(s.Dirs, p)
		} else if ok && c.Op == client.Remove { // which may leave its directory empty
			s.Dirs = append(s.Dirs, parent(p))
		}
	}
	slices.Sort(s.Dirs)
	s.Dirs = slices.Compact(s.Dirs)
	return nil
}

// empty takes out of the work tree all that is under dir so far.
func (t tree) empty(dir workspace.Path, s *Slice) error {
	p, _ := t.relative(dir)
	maps.DeleteFunc(s.Work, func(q string, f mini.File) bool { return f.Exists() && dir.Contains(t.top.Join(q)) && q != p })
	files, err := t.scan(dir)
	for name, f := range files {
		if q, ok := t.relative(name); ok {
			s.Base[q], s.Work[q] = f, mini.File{}
		}
	}
	return err
}

// leftBy returns what a change leaves at its path and under it.
func (t tree) leftBy(c client.Change) (map[workspace.Path]mini.File, error) {
	whole := tree{t.ctx, t.client, t.tx, workspace.Root}
	files := map[workspace.Path]mini.File{c.Path: {}}
	var err error
	switch {
	case c.Op == client.Put || c.Op == client.Symlink:
		files[c.Path], err = t.file(&api.Entry{Kind: api.Kind(c.Kind), Executable: c.Executable}, c.Content)
	case c.Op == client.Patch:
		var f mini.File
		if f, _, err = whole.read(string(c.Path)); err == nil {
			f.Mode = cmp.Or(f.Mode, filemode.Regular)
			f.Data, err = c.Patches.Apply(slices.Clone(f.Data))
		}
		files[c.Path] = f
	case c.Op == client.Move && c.Kind == workspace.Dir:
		var moved map[workspace.Path]mini.File
		moved, err = t.scan(c.From)
		for name, f := range moved {
			files[name.Rebase(c.From, c.Path)] = f
		}
	case c.Op == client.Move:
		files[c.Path], _, err = whole.read(string(c.From))
	}
	return files, err
}
