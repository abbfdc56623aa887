package repo

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// What lands is the work tree. Work that is only in a stash, the index or one of the task's commits is in no
// journal, so it is kept in an archive from the moment that it leaves the work tree, and named when the task ends.

// Unlanded says what git holds that would not land, or returns "" if there is nothing. Dropped names, in
// the same way, the work that git has let go of, and that is in the archive only.
func (r *Repo) Unlanded(ctx context.Context) (held, dropped string, _ error) {
	r.mu.Lock()
	empty := len(r.state.Under) == 0 && len(r.state.Stashes) == 0 && len(r.dropped) == 0
	r.mu.Unlock()
	if empty {
		return "", "", nil
	}
	s, err := r.Slice(ctx, control.Caller{}, Request{Extent: Changed})
	if err != nil {
		return "", "", err
	}
	work := r.workTree(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	var lines []string
	for i, stash := range s.Stashes {
		lines = append(lines, fmt.Sprintf("  stash@{%d}: %s", i, some(slices.Sorted(maps.Keys(stash.Under)))))
	}
	if len(s.Stranded) > 0 {
		lines = append(lines, "  staged or committed, but not in the work tree: "+some(s.Stranded))
	}
	lost, err := r.archive(&r.state, work)
	if len(lost) > 0 {
		dropped = "  earlier versions that were dropped, or that another commit made out of date: " + some(lost)
	}
	return strings.Join(lines, "\n"), dropped, err
}

func some(paths []string) string {
	const most = 5
	if len(paths) > most {
		return fmt.Sprintf("%q and %d more", paths[:most], len(paths)-most)
	}
	return fmt.Sprintf("%q", paths)
}

// archive writes the work of a state, and what has been dropped, and returns the files that it has of the latter. It needs r.mu held.
func (r *Repo) archive(s *State, work func([]string) mini.Files) (lost []string, _ error) {
	dirs := r.lost(s, work)
	for dir, files := range dirs {
		for p := range files {
			lost = append(lost, dir+"/"+p)
		}
	}
	slices.Sort(lost)
	for i, stash := range s.Stashes {
		dirs[fmt.Sprint("stash-", i)] = stash.Work.Over(stash.Head).With(stash.Untracked)
		dirs[fmt.Sprint("stash-", i, "-index")] = stash.Index.Over(stash.Head).With().Over(stash.Work)
	}
	for _, p := range s.Stranded {
		dirs["index"] = dirs["index"].With(mini.Files{p: s.staged(p)})
		if f := s.Head()[p]; f.Exists() && !f.Equal(s.staged(p)) {
			dirs["HEAD"] = dirs["HEAD"].With(mini.Files{p: f})
		}
	}
	err := writeArchive(r.Archive, dirs)
	r.unarchived = r.unarchived && err != nil
	return lost, err
}

// writeArchive replaces a tar file, durably and all at once. If there are no directories, it removes it.
func writeArchive(name string, dirs map[string]mini.Files) error {
	if len(dirs) == 0 {
		if err := os.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	sweep(filepath.Dir(name))
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for dir, files := range dirs {
		for p, f := range files.With() {
			if err := writeEntry(w, dir+"/"+p, f); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(w.Close(), os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name+".new", archive.Bytes(), 0o600)); err != nil {
		return err
	} else if err := syncPath(name + ".new"); err != nil {
		return err
	}
	return cmp.Or(os.Rename(name+".new", name), syncPath(filepath.Dir(name)), syncPath(filepath.Dir(filepath.Dir(name))))
}

// syncPath is a variable so that a test can see what has been synced.
var syncPath = func(name string) error {
	f, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// keptFor is how long an archive lasts after its last change.
const keptFor = 30 * 24 * time.Hour

// sweep removes the archives in a directory that are older than that.
func sweep(dir string) {
	archives, _ := os.ReadDir(dir) // there may be none yet
	for _, a := range archives {
		if info, err := a.Info(); err == nil && time.Since(info.ModTime()) > keptFor {
			_ = os.Remove(filepath.Join(dir, a.Name()))
		}
	}
}

func writeEntry(w *tar.Writer, name string, f mini.File) error {
	if f.Mode == filemode.Symlink {
		return w.WriteHeader(&tar.Header{Format: tar.FormatGNU, Name: name, Typeflag: tar.TypeSymlink, Linkname: string(f.Data)})
	} else if err := w.WriteHeader(&tar.Header{Format: tar.FormatGNU, Name: name, Mode: int64(f.Mode) & 0o755, Size: int64(len(f.Data))}); err != nil {
		return err
	}
	_, err := w.Write(f.Data)
	return err
}
