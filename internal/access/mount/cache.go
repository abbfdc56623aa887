package mount

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A Cache keeps files by hash, for all the mounts that share its directory. It needs no locks
// between them: a file appears whole by a rename, is checked when read, and may go at any time.
type Cache struct {
	Dir   string
	Bytes int64

	trimming sync.Mutex
}

// Larger files are read from the cluster a chunk at a time, as they are needed.
const largestCached = 16 << 20

// open returns the content of a file of the transaction, whose hash and size are known.
func (c *Cache) open(tx *client.Txn, p workspace.Path, hash []byte, size int64) (io.ReaderAt, error) {
	if size == 0 {
		return bytes.NewReader(nil), nil
	}
	if size > largestCached {
		f, err := tx.Open(p.String())
		if err != nil {
			return nil, err
		}
		return f.(io.ReaderAt), nil
	}
	if data := c.get(hash); data != nil {
		return bytes.NewReader(data), nil
	}
	data, err := tx.ReadFile(p.String())
	if err == nil && size <= c.Bytes/8 {
		_ = c.put(hash, data) // it is only a cache
	}
	return bytes.NewReader(data), err
}

func (c *Cache) pathOf(hash []byte) string {
	name := hex.EncodeToString(hash)
	return filepath.Join(c.Dir, name[:2], name[2:])
}

// Get returns the content that has a hash, or nil.
func (c *Cache) Get(hash workspace.Hash) []byte { return c.get(hash[:]) }

func (c *Cache) get(hash []byte) []byte {
	path := c.pathOf(hash)
	data, err := os.ReadFile(path)
	if err != nil || !hashesTo(data, hash) {
		return nil
	}
	if rand.N(4) == 0 { // often enough for what is used much to stay
		_ = os.Chtimes(path, time.Time{}, time.Now())
	}
	return data
}

func hashesTo(data, hash []byte) bool {
	sum := (&api.Content{Data: data}).Hash()
	return bytes.Equal(sum[:], hash)
}

func (c *Cache) put(hash, data []byte) error {
	path := c.pathOf(hash)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "new")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	// No process knows what the others have added. So each trims by chance, on average once for every twentieth of the room.
	if rand.N(c.Bytes/20+1) < onDisk(int64(len(data))) {
		c.trim()
	}
	return nil
}

func onDisk(size int64) int64 { return (size + 4095) &^ 4095 }

// trim removes the files that have gone longest unused, down to three quarters of the room.
func (c *Cache) trim() {
	if !c.trimming.TryLock() {
		return
	}
	defer c.trimming.Unlock()
	type cached struct {
		path string
		fs.FileInfo
	}
	var files []cached
	_ = filepath.WalkDir(c.Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			if info, err := d.Info(); err == nil {
				files = append(files, cached{path, info})
			}
		}
		return nil
	})
	slices.SortFunc(files, func(a, b cached) int { return b.ModTime().Compare(a.ModTime()) })
	room := c.Bytes / 4 * 3
	for _, f := range files {
		if room -= onDisk(f.Size()); room < 0 {
			_ = os.Remove(f.path)
		}
	}
}
