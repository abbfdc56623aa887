// Package layer keeps a mount's local entries, such as node_modules, for the next mount.
//
// A layer is a directory that holds an index, and batches of files that never change:
//
//	index        every entry, with its attributes and the name of its content
//	unlanded     if the work of the mount that saved it has not landed
//	unsaved      if a mount has had it since, or it has been emptied
//	1207/...     the files that one mount wrote: its scratch directory, renamed
//	4410/...
//
// A mount reads the index once and opens a file only when a program does. It copies a file before it changes it.
// When it ends well, it adds its batch and replaces the index by a rename. So whenever a mount is killed, the
// layer is as the last good one left it. Nothing is synced, so a layer does not outlast a restart of the machine.
//
// Products are only as good as the times of their sources, so a layer also decides those: see [Times].
// It does so even with no entries, since products may be outside the mount.
package layer

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// An Entry is a local file, link or directory, or else a directory of the tree that has some under it.
type Entry struct {
	Name    string
	InTree  bool
	Ino     uint64 // the same for each hard link to a file
	Links   int    // how many entries have that number, or zero if it has never had more than one
	Mode    uint32
	Size    int64
	ModTime int64 // in nanoseconds

	Content string // of a file: see [Layer.Path]. One that is new has its name in the scratch directory.
	Target  string // of a link
	Trusted bool   // a program made the link, so it may lead out of the tree

	sources  *Sources
	MadeFrom int  // their number in the index
	Stamp    bool // it may say that the work of the mount which wrote it was done
	New      bool // that mount made it, and did not inherit it
	Edited   bool // that mount changed it, but it may still hold what an earlier one wrote

	InstalledFrom Lock // of a directory that holds packages, if that is known

	LogOf []byte // of the log of a database in the tree: the hash of that database

	Children []Entry
}

// A Lock is a package manager's lock file, with the hashes of what an installer found there and left there.
// Unless it has changed the manifest, either will do, since installers reword these files, and tasks often take that back.
// But what it found does only beside the manifest that it read, which may have asked for other packages.
type Lock struct {
	Name, First, Last string
	Manifest          Manifest
}

// A Manifest is a file that says which packages are wanted, such as package.json.
type Manifest struct{ Name, Hash string }

// A Layer is in use by one mount, which the caller must see to.
type Layer struct {
	index
	dir    string
	opened time.Time
}

type index struct {
	Boot    string
	Clock   time.Time // the latest that the wall clock showed while the last mount had it, as far as is known
	Entries []Entry
	Serial  uint64 // no inode number is higher
	Times   *Times
	Batches map[string]int // how many files of each are in use

	Reads        []savedSources
	KnowsSources bool
	Task         workspace.TxnID // that still has all the work of the mount that saved it, if any does
}

// Open returns the layer in dir, for a mount at a snapshot. One that is missing or damaged is empty.
// With no dir, it is empty and must not be saved.
func Open(dir string, snapshot workspace.Timestamp) *Layer {
	l := &Layer{dir: dir, opened: time.Now()}
	known := dir != "" && l.read() == nil && l.Boot == bootID()
	if !known {
		l.index = index{Boot: bootID(), Times: &Times{}}
	}
	l.linkSources()
	l.Times.open(snapshot)
	if dir == "" {
		return l
	} else if l.has(unsavedFile) || l.Unlanded() || !known && l.has("index") {
		l.Times.renew(snapshot)
	}
	_ = markUnsaved(dir) // or nor can it be saved
	return l
}

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

func (l *Layer) read() error {
	file, err := os.Open(l.Path("index"))
	if err != nil {
		return err
	}
	defer file.Close()
	if err = gob.NewDecoder(bufio.NewReader(file)).Decode(&l.index); err == nil && l.Clock.After(l.opened) {
		return errors.New("the clock has been put back, so its products would look newer than any change to their sources")
	}
	return err
}

// Path is where an entry's content is. It must not be written.
func (l *Layer) Path(content string) string { return filepath.Join(l.dir, content) }

// Save makes the layer hold just these entries, and takes over the scratch directory. See [Layer.Landed] for what must follow.
func (l *Layer) Save(entries []Entry, serial uint64, scratch string) error {
	before, batch := l.Batches, strconv.FormatUint(serial, 10)
	l.Entries, l.Serial = entries, serial
	now := time.Now()
	l.Clock = later(now.Round(0), l.opened.Round(0).Add(now.Sub(l.opened))) // it may have been put back meanwhile
	size := l.count(batch)
	err := os.MkdirAll(l.dir, 0o700)
	if err == nil && l.Batches[batch] > 0 {
		// One of that name can only be from a save that was cut short, or a layer that Open passed over.
		err = cmp.Or(os.RemoveAll(l.Path(batch)), os.Rename(scratch, l.Path(batch)))
	}
	if err == nil {
		err = os.WriteFile(l.Path("size"), strconv.AppendInt(nil, size, 10), 0o600)
	}
	if err == nil {
		err = os.WriteFile(l.Path(unlandedFile), nil, 0o600)
	}
	if err == nil {
		err = l.write()
	}
	if err != nil {
		return err
	}
	_ = os.Remove(l.Path(unsavedFile)) // or the next task has more to build
	return l.sweep(before)
}

// Forget follows [Layer.Save], and saves the layer again without the entries at some paths.
func (l *Layer) Forget(paths []workspace.Path) error {
	gone := map[workspace.Path]bool{}
	for _, p := range paths {
		gone[p] = true
	}
	return l.Save(without(workspace.Root, l.Entries, gone), l.Serial+2, "") // no content is new
}

// count puts new content in the batch, and works out Batches. It corrects Links, since the mount
// may have dropped some names unseen. It returns the disk that the content takes.
func (l *Layer) count(batch string) (size int64) {
	links, counted := map[uint64]int{}, map[string]bool{}
	l.Batches = map[string]int{}
	walk(l.Entries, func(e *Entry) {
		if e.Links > 0 {
			links[e.Ino]++
		}
		if e.Content != "" && !strings.Contains(e.Content, "/") {
			e.Content = batch + "/" + e.Content
		}
		if e.Content != "" && links[e.Ino] < 2 {
			if !counted[e.Content] { // a directory that has moved may be at two paths
				size += (e.Size + 4095) &^ 4095
			}
			counted[e.Content] = true
			l.Batches[e.batch()]++
		}
	})
	walk(l.Entries, func(e *Entry) { e.Links = links[e.Ino] })
	return size
}

func (e *Entry) batch() string {
	batch, _, _ := strings.Cut(e.Content, "/")
	return batch
}

func walk(entries []Entry, visit func(*Entry)) {
	for i := range entries {
		visit(&entries[i])
		walk(entries[i].Children, visit)
	}
}

func (l *Layer) write() error {
	l.numberSources()
	file, err := os.OpenFile(l.Path("index.new"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(&l.index), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), l.Path("index"))
}

// sweep removes the files that no entry uses. It lists only those batches that have lost some, or are new.
func (l *Layer) sweep(before map[string]int) error {
	used := map[string]bool{}
	walk(l.Entries, func(e *Entry) {
		if l.Batches[e.batch()] != before[e.batch()] {
			used[e.Content] = true
		}
	})
	batches, err := os.ReadDir(l.dir)
	for _, b := range batches {
		switch left := l.Batches[b.Name()]; {
		case !b.IsDir():
		case left == 0:
			err = cmp.Or(err, os.RemoveAll(l.Path(b.Name())))
		case left != before[b.Name()]:
			files, listErr := os.ReadDir(l.Path(b.Name()))
			err = cmp.Or(err, listErr)
			for _, f := range files {
				if content := b.Name() + "/" + f.Name(); !used[content] {
					err = cmp.Or(err, os.Remove(l.Path(content)))
				}
			}
		}
	}
	return err
}

// Remove empties a layer that is not in use. The index goes first, so that no part is taken for the whole.
func Remove(dir string) error {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := os.Remove(filepath.Join(dir, "index")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(os.RemoveAll(dir), markUnsaved(dir))
}

// Usage says how much disk the layer in dir takes, and when it was last saved.
func Usage(dir string) (size int64, saved time.Time) {
	name := filepath.Join(dir, "size")
	if info, err := os.Stat(name); err == nil {
		text, _ := os.ReadFile(name)
		size, _ = strconv.ParseInt(string(text), 10, 64)
		saved = info.ModTime()
	}
	return size, saved
}
