package repo

import (
	"archive/tar"
	"bytes"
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

// Unlanded says what git holds that would not land, or returns "" if there is nothing.
func (r *Repo) Unlanded(ctx context.Context) (string, error) {
	r.mu.Lock()
	empty := len(r.state.Under) == 0 && len(r.state.Stashes) == 0
	r.mu.Unlock()
	if empty {
		return "", nil
	}
	s, err := r.Slice(ctx, control.Caller{}, Request{Extent: Changed})
	if err != nil {
		return "", err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var lines []string
	for i, stash := range s.Stashes {
		lines = append(lines, fmt.Sprintf("  stash@{%d}: %s", i, some(slices.Sorted(maps.Keys(stash.Under)))))
	}
	if len(s.Stranded) > 0 {
		lines = append(lines, "  staged or committed, but not in the work tree: "+some(s.Stranded))
	}
	return strings.Join(lines, "\n"), r.state.archive(r.Archive)
}

func some(paths []string) string {
	const most = 5
	if len(paths) > most {
		return fmt.Sprintf("%q and %d more", paths[:most], len(paths)-most)
	}
	return fmt.Sprintf("%q", paths)
}

// archive writes the files as a tar file, with a directory for each stash and one for the index. If there are none, it removes that.
func (s *State) archive(name string) error {
	dirs := map[string]mini.Files{}
	for i, stash := range s.Stashes {
		dirs[fmt.Sprint("stash-", i)] = stash.Work.Over(stash.Head).With(stash.Untracked)
		dirs[fmt.Sprint("stash-", i, "-index")] = stash.Index.Over(stash.Head).With().Over(stash.Work)
	}
	for _, p := range s.Stranded {
		dirs["index"] = dirs["index"].With(mini.Files{p: s.staged(p)})
	}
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
	}
	return os.Rename(name+".new", name)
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
