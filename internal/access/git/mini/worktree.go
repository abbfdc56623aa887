package mini

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/index"
)

// longAgo is the time of every file as it is set.
var longAgo = time.Unix(1e9, 0)

// SetWorkTree fills the empty work tree.
func (r *Repo) SetWorkTree(files Files) error {
	r.work = files.With()
	for p := range r.work {
		if !fs.ValidPath(strings.ToValidUTF8(p, "?")) { // or two spellings could name one file
			return fmt.Errorf("git cannot hold the path %q", p)
		}
	}
	// The directories come first, so that no link can take the place of one and lead a write out of the miniature.
	for _, dir := range slices.Sorted(maps.Keys(r.work.Dirs())) {
		if err := os.Mkdir(filepath.Join(r.Dir, dir), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	var standIn, first string
	for p, f := range r.work {
		name := filepath.Join(r.Dir, p)
		if f.IsLarge() && f.Mode == filemode.Regular { // there may be thousands alike, and a hard link is the cheapest file
			if standIn == string(f.Data) && os.Link(first, name) == nil {
				continue
			}
			standIn, first = string(f.Data), name
		}
		if err := create(name, f); err != nil {
			return err
		}
	}
	return nil
}

func create(name string, f File) error {
	if f.Mode == filemode.Symlink {
		return os.Symlink(string(f.Data), name)
	}
	return errors.Join(os.WriteFile(name, f.Data, fs.FileMode(f.Mode)&0o700), os.Chtimes(name, longAgo, longAgo))
}

// WorkTree returns what git has left in the work tree.
func (r *Repo) WorkTree() (Files, error) {
	files := Files{}
	return files, filepath.WalkDir(r.Dir, func(name string, d fs.DirEntry, err error) error {
		if name == r.Path("") {
			return fs.SkipDir
		} else if err != nil || d.IsDir() {
			return err
		}
		files[name[len(r.Dir)+1:]], err = ReadFile(name)
		return err
	})
}

// ReadFile reads a file or a link from disk.
func ReadFile(name string) (File, error) {
	info, err := os.Lstat(name)
	if err != nil {
		return File{}, err
	}
	if info.Mode()&fs.ModeSymlink != 0 {
		target, err := os.Readlink(name)
		return File{filemode.Symlink, []byte(target)}, err
	}
	mode := filemode.Regular
	if info.Mode()&0o100 != 0 {
		mode = filemode.Executable
	}
	if info.Size() > MaxFile {
		return Large(mode, fmt.Append(nil, info.Size())), nil
	}
	data, err := os.ReadFile(name)
	return File{mode, data}, err
}

// SetIndex comes after [Repo.SetWorkTree], if there is to be a work tree. Intended names the
// entries that stand for "git add --intent-to-add".
func (r *Repo) SetIndex(files Files, intended ...string) error {
	idx := index.Index{Version: 3}
	for path, f := range files.With() {
		blob, err := r.objects.put(plumbing.BlobObject, f.Data)
		if err != nil {
			return err
		}
		e := &index.Entry{Name: path, Mode: f.Mode, Hash: blob, IntentToAdd: slices.Contains(intended, path)}
		if e.Size = uint32(len(f.Data)); f.Equal(r.work[path]) && !e.IntentToAdd {
			e.ModifiedAt = r.timeOf(path, f)
		}
		idx.Entries = append(idx.Entries, e)
	}
	var encoded bytes.Buffer
	return errors.Join(index.NewEncoder(&encoded).Encode(&idx), os.WriteFile(r.Path("index"), encoded.Bytes(), 0o600))
}

func (r *Repo) timeOf(path string, f File) time.Time {
	if f.Mode == filemode.Symlink { // whose time cannot be set
		if info, err := os.Lstat(filepath.Join(r.Dir, path)); err == nil {
			return info.ModTime()
		}
	}
	return longAgo
}

// ErrUnmerged says that git has left a conflict in the index.
var ErrUnmerged = errors.New("git could not merge it")

// Index returns what git has left in the index, in the form that [Repo.SetIndex] takes.
func (r *Repo) Index() (files Files, intended []string, err error) {
	encoded, err := os.ReadFile(r.Path("index"))
	if err != nil {
		return nil, nil, err
	}
	var idx index.Index
	if err := index.NewDecoder(bytes.NewReader(encoded)).Decode(&idx); err != nil {
		return nil, nil, err
	}
	files = Files{}
	for _, e := range idx.Entries {
		if e.Stage != 0 {
			return nil, nil, fmt.Errorf("%s: %w", e.Name, ErrUnmerged)
		} else if e.IntentToAdd {
			intended = append(intended, e.Name)
		}
		data, err := r.objects.get(e.Hash)
		if err != nil {
			return nil, nil, err
		}
		files[e.Name] = File{e.Mode, data}
	}
	return files, intended, nil
}
